# BB11. `preempt` never stalls an executable at a reading of the clock, so a race around one passes

Status: open

A tester of the clients and connectors, a model, found it, from another tester's reading.

**Promise.** `preempt` can stall a thread "at a system call, a clock read, an allocation or an `emit`" (`docs/real-code.md`), and "after each reading of a clock" (`docs/internals/linux.md`). An executable "has the same
network, disk, clocks and faults" (`docs/executables.md`). That page does say that a thread "loses the processor only at a system call", but no page says that `clock_gettime` is not one.

**How it shows.** `clock-is-no-point.sh`. Two threads of a C program each read a counter, call `clock_gettime`, and store the counter plus one. With `preempt`, the lost update is never found.

**How often.** 1,000 of 1,000 seeds pass, in both of two tries.

**Control.** With `syscall(SYS_clock_gettime, …)` in the same place, 9 of 50 seeds fail.

**Cause.** The stub's `clock_gettime`, `gettimeofday` and `time` (`seedbed-exec/stub/vdso.rs`) answer from the mailbox while `free_clock_reads` lasts. `Thread::run` (`seedbed-exec/src/threads.rs`) grants those
whether or not `preempt` is allowed, and only counts them afterwards.

Class: wrong pass. The trigger is plain use with `preempt`.
