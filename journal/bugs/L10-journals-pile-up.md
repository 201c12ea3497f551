# L10: After deletions, the journals of an empty ledger keep growing

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** An empty ledger had 16 journals and 1,102 MiB.

**Cause.** fjall keeps a journal until each tree's tables hold a write as late as its last one there, and our compaction could
remove those very writes.

**Fix.** After compacting a tree, one more removal is written to it and flushed.

**Test.** `journals_go_although_a_compaction_has_emptied_a_tree`.
