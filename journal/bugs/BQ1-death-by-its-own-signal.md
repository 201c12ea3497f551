# BQ1. An executable that dies of SIGPIPE, or whose crash handler kills it, passes once it may exit

Status: fixed

**Found by** a tester of executables, a model. Class: wrong pass.

**Promise.** executables.md: "A crash fails even where exits are allowed, and even if the program's handler ends the process."

**How it showed.** A server writes to a client that has hung up, and dies of `SIGPIPE`. The run passed after `allow_exits`, or after a `SIGHUP` that it had handled. So did a null pointer whose handler sends `SIGKILL`.

**Cause.** Seven signals were listed as crashes, and every other was taken to come from outside.

**Fix.** The kernel records which signals the scenario has sent. A death by any other counts as the status 128 plus its number, so `may_exit_with` can allow it.

**Test.** New rows of `a_crash_is_no_allowed_exit` in `examples/executables`. They were not run without the fix, but the tester's case, which failed before, is right now.
