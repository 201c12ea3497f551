# BO3. A library's constructor that watches the clock for 10 ms now hangs every attempt

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: hang.

**Promise.** real-code.md: a node runs "with no change to its source, its dependencies or their versions". seal.md: constructors "see simulated clocks".

**How it showed.** A shared library calibrates when it is loaded, by reading `steady_clock` until 10 ms have passed. Every attempt uses up its processor time, and the run is `inconclusive`, with no site named. **The same library passes at edbfad8f^**, so this came with the fix of BH6.
Constructors that wait for their own thread's `usleep(1000)`, by `yield` or by a bounded loop on `rdtsc`, also did not end in 25 s (seen once each).

**Control.** The same loop passes at the node's first call, and the constructor ends on Linux.

**Cause,** inferred. The scenario now runs libraries' constructors inside the seal, where a busy wait does not move its clock. `early_threads::wait` moves it only for a blocking wait.

**Fix.** While constructors run, the scenario and a plain node can be suspended as a node with a `main` can, so a loop that reads a clock, yields or reads `rdtsc` lets time pass and other threads run. The scenario's clocks then go back to the run's time. See [the constructors of every process](../constructors-everywhere.md).

**Test.** `constructors_work_in_every_process` in `examples/executables/tests/libraries.rs`. It hung without the fix. The first case now passes.
