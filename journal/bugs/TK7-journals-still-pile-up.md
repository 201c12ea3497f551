# TK7: An empty ledger's journals still grew without limit

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** After 32 sweeps with large builds were submitted and deleted, an empty ledger had 14 journals and 1,091 MiB.

**Cause.** fjall keeps a journal until each tree's tables show a later write. The fix of L10 made such a write after seedbed's own compactions, but fjall's own can empty a tree too.

**Fix.** Whenever the state has more than three journals, each idle tree gets a write and a flush, whatever emptied it. That costs a few tiny tables.

**Test.** `a_tree_that_fjall_has_emptied_by_itself_shows_a_later_write_once_journals_pile_up`. It needs the new function, so it was not seen to fail.
The tester's steps gave 14 journals before the fix and one after, in one run each; they strike only about two times in three.
