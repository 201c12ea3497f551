# BO4. No run concludes if the build links libcap-ng, whose constructor probes with prctl

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong failure.

**Promise.** real-code.md: no change to "its dependencies". `current::is_constructing`: constructors "probe the machine where no user can prevent it, so what it cannot have is absent, and not refused".

**How it showed.** With Debian 12's `libcap-ng.so.0` linked and never called, every run is `inconclusive`: "the scenario made a system call that is not simulated (prctl option 27)". The advice is to turn off a feature. The case makes the same probe (3 of 3).
At edbfad8f^ the probe was refused too, as a node's `no-escape`, so only the verdict is new. The refusal names the call, as linux.md allows.

**Control.** The library passes without the probe. So did 16 other libraries of the system.

**Cause,** by reading. Only paths and `socket` ask `is_starting`. Any other call that is not simulated is refused in a constructor too.

**Fix.** In a constructor, any call that is not simulated fails with `ENOSYS`, as in a sandbox. So does starting a process. A constructor that goes on without such a call is no longer reported. See [the constructors of every process](../constructors-everywhere.md).

**Test.** `constructors_work_in_every_process` in `examples/executables/tests/libraries.rs`. It hung without the fix. The first case now passes.
