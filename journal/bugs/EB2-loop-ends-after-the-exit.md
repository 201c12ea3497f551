# EB2. A loop that never idles now passes, however long it has run, if it would end or panic after the process has exited

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**Promise.** docs/real-code.md: "A node that is busy at that moment, or when it is told to exit, must go idle by itself within 10 s, or the run does not pass."

**How it showed.** A thread polls `try_recv` and yields, from the boot on, for 3 s. Told to exit, `main` sets a stop flag, or drops the sender (as it does by just returning), and exits without joining. The thread is still in its loop at the exit. Run on afterwards, it leaves the loop or panics, and the run passes. Hosted and executable alike.

**Control.** `main` exits and leaves flag and sender alone: inconclusive (106).

**The code before 0d4728db is right:** 106 for both. A regression of 0d4728db. (If `main` joins the thread before it exits, both versions pass, by linux.md's "Any other thread that ends has left its loop". If that rule is meant to cover a thread that ends only after the exit, or panics, real-code.md promises too much.)

**Cause** (by reading). A thread that ends in `run_leftovers` leaves the table with its span, so `has_just_stopped_long_work` does not see 3 s of work that has just stopped. A panic there becomes the new ender, whose work `is_work_over` leaves out. A span of `LONG` or more that is still open at the exit should go to the trials.

**Fix.** Nothing runs after an exit. It is judged by the busy time before it: see [the new rules](../busy-time-and-returns.md).

**Test.** The ways "with a flag" and "with a panic" of `work_at_an_exit::no_way_of_exiting_hides_a_loop_or_blames_a_brief_one` in the canaries.
