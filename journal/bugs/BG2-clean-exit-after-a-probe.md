# BG2. A program that has jumped out of a fault's handler is said to have crashed when it exits cleanly, however much later

Status: fixed

**Found by** a tester of the recent changes to the network, the disk and executables, a model.

**Promise.** executables.md: a program "runs as a node as it ships", and "An exit fails `no-escape` unless the scenario allows it". A crash fails "even if the program's handler ends the process". Here the handler does not.

**How it showed.** `clean-exit-after-a-probe.sh`. At its start a C program tries an instruction, and leaves its handler of `SIGILL` by `siglongjmp`, which is the usual way to probe a processor or an address.
It runs for a minute, gets `SIGTERM`, and returns 0 from `main`. Every run fails `no-escape`, with "ran an illegal instruction". On Linux it exits with 0.

**Control.** Without the probe it passes. Release 0.4.0 passes such a program with the probe.

**Cause.** The fix of AL1. `Thread::leave_handler` in `seedbed-exec/src/threads.rs` clears `fault_frame` only at a `sigreturn` through that address, so after a jump the fault stays, and `Crashes::fault_behind` blames it for any exit.
The code has a way out in `may_exit_with(0)`, but neither the manual, that function's own text nor the message tells of it. By reading, there is none for another status, even one that `may_exit_with` names.
The verdict also depends on the stack's layout: with the probe in `main` itself the run passed, apparently because the frame of `SIGTERM` lay at the same address.

**Fix.** A fault is over once its thread stops with its stack pointer outside the handler's frames. So a handler that jumps out, or changes stacks, and then exits with 0 is not taken for a crash. `may_exit_with(0)` no longer means anything.

**Test.** The rows `probe_and_quit` of `a_crash_is_no_allowed_exit`.

Class: wrong failure. Trigger: plain use of a program that recovers from a fault by `siglongjmp`, and an allowed exit.
