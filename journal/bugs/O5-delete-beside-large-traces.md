# O5: A deletion gives no space back while another sweep saves large traces

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** Nothing was freed until the other sweep had ended.

**Cause.** A compaction waited for half a second with no removal, and saving a large trace removes a row.

**Fix.** It waits only while removals come at the pace of a deletion. That alone took 46 s in the test: under load some view from before the
compaction is nearly always open when it ends, and kept the old files until the next memtable was full. They are now looked for again half a
second later.

**Test.** `space_comes_back_after_a_backup_and_beside_other_removals`.
