# OC4. A bad sector on one worker invents a failed check

Status: fixed

**Found by** a tester, a model. Class: invented failure.

**How it showed.** One block under a worker's cached build gave `EIO`. A sound run failed `no-escape` there, and ended `inconclusive`, as not deterministic.

**Cause.** Every `SIGBUS` in a node's turn was taken for a touch of invalid memory.

**Fix.** One for a page of the build or of a library, or for bad memory, ends the attempt as if it had been killed. So the machine is blamed, and the output names its disk.

**Test.** `a_page_of_the_build_that_cannot_be_read_is_no_nodes_failure`. It was not run without the fix. The tester's case needs FUSE, and was not run again.
