# BT6. A thread of a stripped Rust executable that locks a `Mutex` twice passes

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong pass.

**Caused by the fix:** no. It is left by 3e6f6a98, and passes at a2b645f4 too.

**Promise.** executables.md: "In a stripped program, a circle of what may be locks makes the run `inconclusive`." AA17 lists only Go's, `parking_lot`'s and the stripped lock for readers as left.

**How it showed.** Beside a thread that ticks, one locks a std `Mutex` that it holds, which is the commonest deadlock in Rust. Stripped, the run passes.

**Control.** With symbols it fails `no-deadlock`. Two stripped threads that cross two mutexes are inconclusive.

**Cause** (by reading). `holders == [self.id] => Unknown`, which is meant for musl's conditions, and `Unknown` passes beside a thread that can wake.

**Fix.** Only musl's wait for a condition is excused now, by [its own signs](BT7-condition-taken-for-a-lock.md). The run is inconclusive.

**Test.** `a_condition_is_not_taken_for_a_lock` in `examples/executables`, which failed before the fix. The tester's case was run again, and is right.
