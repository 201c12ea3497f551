# L11: A coordinator that is killed in its first start never starts again

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** Killed between the creation of `0.jnl` and of `version`, a replacement failed for ever with `File exists`, and
a lone coordinator called its data damaged.

**Cause.** fjall takes a directory with no `version` for a new one, and then fails on the journal that is there.

**Fix.** A database with no trees and only empty journals loses those two files, and is created again. The tester's patch removed
the whole directory, which could have been somebody else's, or a log that had lost its trees.

**Test.** `a_first_start_that_was_cut_short_begins_again`.
