# TM10. A real node did not start if its lock file was another user's, since TH5's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** It ended with "Operation not permitted", although it could write the lock.

**Cause.** Only a file's owner may change its mode, and that error was passed on.

**Fix.** The lock is empty, so a failure to give it the disk's mode is ignored.

**Test.** None of its own, since it needs two users. The tester's script passes.
