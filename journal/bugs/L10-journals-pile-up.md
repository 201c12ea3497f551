# L10: After deletions, the journals of an empty ledger keep growing

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** An empty ledger had 16 journals and 1,102 MiB.

**Cause.** fjall keeps a journal until each tree's tables hold a write as late as its last one there, and our compaction could
remove those very writes.

**Fix.** If a compaction removes a tree's latest write, one more removal is written to it and flushed.

**Test.** `a_tree_that_a_compaction_empties_still_shows_a_later_write_than_its_last`. A first test, which watched the journals themselves,
passed without the fix too, because the pile-up needs a journal to be sealed at just the wrong time.
