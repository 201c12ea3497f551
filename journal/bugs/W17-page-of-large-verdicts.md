# W17: One page of large verdicts takes GiBs of the leader's memory

Status: fixed

**Found by** a tester of dispatch and workers.

**How it showed.** One reader took the leader from 245 to 1,099 MiB.

**Cause.** It read 4,096 verdicts, and kept the first 4 MiB.

**Fix.** It reads each verdict only when the reply has room for it.

**Test.** `a_page_reads_only_the_verdicts_that_are_taken`.
