# BO3. A library's constructor that watches the clock for 10 ms now hangs every attempt

Status: open

**Found by** a tester of the fixes to hosting, a model. Class: hang.

**Promise.** real-code.md: a node runs "with no change to its source, its dependencies or their versions". seal.md: constructors "see simulated clocks".

**How it showed.** A shared library calibrates when it is loaded, by reading `steady_clock` until 10 ms have passed. Every attempt uses up its processor time, and the run is `inconclusive`, with no site named. **The same library passes at edbfad8f^**, so this came with the fix of BH6.
Constructors that wait for their own thread's `usleep(1000)`, by `yield` or by a bounded loop on `rdtsc`, also did not end in 25 s (seen once each).

**Control.** The same loop passes at the node's first call, and the constructor ends on Linux.

**Cause,** inferred. The scenario now runs libraries' constructors inside the seal, where a busy wait does not move its clock. `early_threads::wait` moves it only for a blocking wait.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BO3/constructor-watches-the-clock.sh`.
