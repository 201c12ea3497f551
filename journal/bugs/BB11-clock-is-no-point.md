# BB11. `preempt` never stalls an executable at a reading of the clock, so a race around one passes

Status: fixed

A tester of the clients and connectors, a model, found it, from another tester's reading.

**Promise.** `preempt` can stall a thread "at a system call, a clock read, an allocation or an `emit`" (`docs/real-code.md`), and "after each reading of a clock" (`docs/internals/linux.md`). An executable "has the same
network, disk, clocks and faults" (`docs/executables.md`). That page does say that a thread "loses the processor only at a system call", but no page says that `clock_gettime` is not one.

**How it shows.** `clock-is-no-point.sh`. Two threads of a C program each read a counter, call `clock_gettime`, and store the counter plus one. With `preempt`, the lost update is never found.

**How often.** 1,000 of 1,000 seeds pass, in both of two tries.

**Control.** With `syscall(SYS_clock_gettime, …)` in the same place, 9 of 50 seeds fail.

**Cause.** The stub's `clock_gettime`, `gettimeofday` and `time` (`seedbed-exec/stub/vdso.rs`) answer from the mailbox while `free_clock_reads` lasts. `Thread::run` (`seedbed-exec/src/threads.rs`) grants those
whether or not `preempt` is allowed, and only counts them afterwards.

Class: wrong pass. The trigger is plain use with `preempt`.

**Fix.** Readings from the mailbox count as points, and the program is granted only those before the next planned stall. That one is a real call, and the thread goes on with the time from before its stall. Other readings still cost no stop. A reading that is a call is now one `ClockRead` point, as in a Rust node.

**Test.** `a_stall_finds_a_race_around_a_reading_of_the_clock`. It failed before the fix. The tester's case was run again, and passes.
