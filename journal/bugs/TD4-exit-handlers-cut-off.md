# TD4. When `main` returned, its exit handlers were cut off at their first wait

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** An `atexit` handler that synced a file never reached its rename.

**Cause.** The return was noted before the handlers ran, so the exit came at the end of that turn.

**Fix.** It is noted after them.

**Test.** `returns::an_exit_handler_may_wait_after_main_has_returned`.
