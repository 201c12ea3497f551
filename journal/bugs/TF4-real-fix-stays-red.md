# TF4. A true fix leaves its kept regression stale, and so would any fresh one

Status: fixed

**Found by** a tester of the fixes to verdicts and regressions.

**How it showed.** An index was written together with its record. The fix writes it after the record's sync, and all 8 failures were then
stale. So was a failure that needs a value as rare as 1 in 2,048. Since M6 that is red, and its advice to keep a fresh failure led back
to the same place.

**Cause.** A decision to keep a write finds no event once the fix leaves that write synced, or not yet made. Luck was measured in at most 5,000 tries. Every kind of
staleness had the same advice.

**Fix.** Ignoring such a decision would be wrong: an edit that writes the index half a millisecond later, still before the sync, looks the same at that crash. So a salt can now
make each crash draw its writes anew, and every second try moves the strategy's restarts later. The failure's build measures how often that finds the bug, as for
[random values](M22-lucky-draw.md), and the search near a schedule makes three times as many tries, or up to 1,000. If only writes are amiss and nothing is found, the fix is confirmed.
Listing every subset through the exhaustive search's offers was considered. By reading, its recorder gives up on an attempt with a fault that it had not offered.

The nodes' values get five times the events, which reaches odds of about 1 in 5,000. The price is paid by the regression: one of 1 in 2,048 takes about 30,000 tries in every `cargo test`.

For rarer values no fix exists. Take a node that seeds a generator of its own once, and never shows the value. An edit that draws one more number from it, and the true fix, then give the same log, and differ
only in one try of as many as the odds. Such a schedule stays stale. `keep` and the test now say that a fresh failure would be no better, and to script the case.

**Test.** `trials::a_fix_that_changes_a_crashs_writes_is_confirmed_and_an_edit_that_only_moves_them_is_not`. It was not run without the fix; the tester's case was.
