# CIW1. A worker left the cluster again just after its file system answered

Status: fixed

**How it showed.** `an_attempt_that_reaches_its_limit_while_the_file_system_hangs_uses_no_try` sometimes found its second session closed. No result was lost, and the worker would have joined again at its next check.

**Cause.** By reading, a slot and the watch each wait in a look-up. If the slot's ended first, the worker joined and reported. If the report was confirmed before the watch's ended too, the file system still counted as hanging.

**Fix.** The end of any look-up shows that the file system answers, and starts the count of checks again.
