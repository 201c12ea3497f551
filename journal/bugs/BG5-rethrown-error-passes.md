# BG5. A crash of Node.js still passes for an allowed exit if a handler logs the error and throws it again

Status: fixed

**Found by** a tester of the recent changes to the network, the disk and executables, a model.

**Promise.** executables.md: "A crash fails even where exits are allowed, and even if the program's handler ends the process. So do the statuses 1, 2 and 101, with which runtimes end an uncaught error".

**How it showed.** `rethrown-error-passes.sh`. With `allow_exits`, a program reads a field of `null`. Its handler of `uncaughtException` logs that and throws it again, so Node.js ends with its status 7. Every run passes.
So did an uncaught error in Perl, which ends with 255.

**Control.** Without the handler, the status is 1 and the run fails `no-escape`.

**Cause.** What the fix of AL1 left. `ERROR_STATUSES` in `seedbed-exec/src/crashes.rs` lists three statuses, and any other that is not a crash's signal is taken as meant.
Failing every status but 0, unless `may_exit_with` names it, would need no list.

**Fix.** Every status fails unless `may_exit_with` names it, apart from 0, and 128 plus `SIGHUP`, `SIGINT` or `SIGTERM`.

**Test.** The rows `quit 7` and `quit 255` of `a_crash_is_no_allowed_exit`.

Class: wrong pass. Trigger: plain use, where an executable may exit.
