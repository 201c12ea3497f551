# BA4. A node goes on serving after a fatal signal while its main thread syncs or is stalled

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** real-code.md: "A signal runs the node's handler, or else ends its process". scenarios.md: "An action takes effect before the next line". linux.md lists no such departure from Linux.

**How it showed.** A node has no handler. Its main thread appends and syncs, and another thread reports every millisecond. After `sim.signal(ada, Signal::Terminate)`,
that thread goes on until the sync ends, which takes as long as `Links::sync`. A window that forbids its reports from 2 ms after the signal fails in 100 of 100 seeds.
With no sync, and `preempt` allowed, it fails in 20 of 100.

**Control.** If the main thread sleeps, 100 of 100 pass. On Linux, the second thread of a like program reported nothing after the signal, in 3 of 3 tries, although the process took about 40 ms more to leave its `fsync`.

**Cause.** `make_pending` in `seedbed-kernel/src/threads/signals.rs` treats a fatal signal like one with a handler. It stays pending for the first thread that has not blocked it, and neither `Wait::Sync` nor `Wait::Stall` can be interrupted.
Linux stops all threads as soon as such a signal is sent. `Turns::run` ends the process at once only for a node in a busy loop.

Class: wrong failure. By reading, also a wrong pass, since other threads finish work that the signal would cut off. Trigger: plain use of `sim.signal`.

**Fix.** A signal from the scenario that would end the process does so at once, whatever its threads do.

**Test.** `signals::a_fatal_signal_does_not_wait_for_a_sync` in the canaries, which failed before the fix.
