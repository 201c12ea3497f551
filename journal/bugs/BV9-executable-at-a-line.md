# BV9. A skew at an executable's line now fails `checks-complete` although the program reads only the monotonic clock

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**Caused by the fix** fcb8d6f0 (FS1). Its entry admits it ("any of its readings counts"), but the manual does not.

**Promise.** order.md: a change of its skew fails `checks-complete` "if it could have changed" a call in the rest of the turn. faults.md: under a skew, "`Instant` and timers are not affected".

**How it showed.** A C program prints a line and reads `CLOCK_MONOTONIC`, as an event loop does before it sleeps. It never reads the calendar. `impair(Skew)` at that line fails the run. The message does name the way round.

**Control.** It passes without that reading. A Rust node that reads `Instant` there passes.

**Cause.** `Proxy::count_clock_reads` (`seedbed-host/src/foreign/mod.rs`) calls `rely_on_calendar` for any count, since the stub does not say which clock it has read.

**Fix.** The stub says whether it has read the calendar. `rdtsc` had the same fault, since it was counted as a call of `time`.

**Test.** An executable now [halts at its line](../halting-at-events.md), so no skew comes too late. `a_skew_at_a_line_shows_in_the_next_reading_of_the_calendar` in `examples/executables`, which was not run without the fix. The tester's case was run again, and is right.
