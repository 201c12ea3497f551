# DA11. A coordinator dies of SIGHUP

Status: fixed

**Found by** the outside audit of 0.6.0, written by a model.

**How it showed.** A coordinator ended in silence. Linux sends SIGHUP to a process group whose shell ends while a member is paused.

**Cause.** Only SIGINT and SIGTERM were handled.

**Fix.** A coordinator ignores SIGHUP. It reads its file every second anyway.

**Cost.** One that was started in a terminal outlives it. Those of `cluster up` still end with that command.

**Test.** `a_coordinator_outlives_a_hang_up`.
