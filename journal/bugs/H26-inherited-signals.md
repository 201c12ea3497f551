# H26. A parent's signal settings broke every run

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** With `SIGCHLD` ignored every run was `inconclusive`, and with all signals blocked the build did not start.

**Cause.** Both outlast `exec`, and the fork server needs exit statuses and traps.

**Fix.** The server resets both as it starts. That was first taken for the whole fix, but the command itself still failed with "cannot use cargo: No
child processes", so it resets `SIGCHLD` too. Clearing the server's whole mask also undid F14, so `SIGTERM` stays as it was inherited.

**Test.** `processes::a_parents_signal_settings_change_no_run`, and the last line of `code_that_does_not_compile_exits_101`.
