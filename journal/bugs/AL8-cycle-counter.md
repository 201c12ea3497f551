# AL8. A loop that reads the cycle counter lets no other thread run

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use of `rdtsc` for a short timeout.
- **Promise:** "System calls and readings of the cycle counter": "After every hundred, the thread is suspended … other threads run meanwhile" (linux.md). A loop that reads the clock "Lets other threads run and time pass" (executables.md).
- **Steps:** `cycle-counter.sh`. Start a thread that sets a flag. Wait for it for ten million cycles.
- **Expected:** the flag is seen.
- **Got:** the wait times out, and virtual time is still 0.
- **How often:** 4 of 4.
- **Control:** the same loop on `CLOCK_MONOTONIC`.
- **Cause:** `read_cycle_counter` (`seedbed-kernel/src/busy.rs:49`) counts a call that cannot wait, so only the node's clocks run ahead. Rust nodes use that function too (read, not run).

**Fix.** An executable's reading of the counter is a call like any reading of a clock, and can wait. For a Rust node's, see [FX1](FX1-cycle-counter-in-rust.md).

**Test.** `other_threads_run_while_one_watches_the_cycle_counter`. It failed before the fix. The tester's case was run again, and passes.
