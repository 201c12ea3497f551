# BT13. A healthy node that never exits in the run is now inconclusive if it has a watchdog, and a thread waited busily at its start

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Caused by the fix:** yes, 3e6f6a98. It passes at a2b645f4.

**Promise.** internals/linux.md: a stopped node's waiting work is inconclusive only if "work twice goes on until a timer stops it". Here it is over for good 5 ms after the boot, and the node is idle when the run ends.

**How it showed.** A worker yields until `main` is ready, and then waits on a channel. `main` serves a socket, and exits or panics if it hears nothing for 3 s, as nodes do when they lose their leader or lease. The run lasts 600 ms, so that never happens in it. The result: "ada was stopped in a busy loop, and did not go idle by itself within 10 s".

**Control.** It passes if `main` ignores the silence.

**Cause** (by reading). The boot is run on for 12 s with no datagram, so its watchdog fires. That end goes to `fate_of_ended`, whose trials cannot acquit it: the first lacks `main`, and the second meets the same watchdog, where `any_acquits` is false within a trial. BT10 has the same root.

**Fix.** That of [BT10](BT10-wait-that-ends-before-the-exit.md). The first form still refused the tester's node, whose exit is not allowed and so left it beyond judging. Apart from the run, an exit or an abort no longer does that.

**Test.** The rows of `work_at_an_exit::an_exit_is_blamed_only_for_work_that_it_may_have_held_up` that end after 3 s, which failed before the fix. The tester's case was run again, and is right.
