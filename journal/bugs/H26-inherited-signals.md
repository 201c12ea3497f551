# H26. A parent's signal settings broke every run

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** With `SIGCHLD` ignored every run was `inconclusive`, and with all signals blocked the build did not start.

**Cause.** Both outlast `exec`, and the fork server needs exit statuses and traps.

**Fix.** The server resets both as it starts, and so does the command for `SIGCHLD`.

**Test.** `processes::a_parents_signal_settings_change_no_run`.
