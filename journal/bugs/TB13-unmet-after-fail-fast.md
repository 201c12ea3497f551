# TB13. `run --for --fail-fast` called a `sometimes` unmet after one run

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Seed 0 failed, and the report also said that a `sometimes` held in no run. It holds in seed 9.

**Cause.** That of [U8](U8-interrupted-is-green.md): the tally had no pending run.

**Fix.** A stop by `--fail-fast` leaves a run pending too, unless it came at the last seed.

**Test.** `compare::a_timed_run_that_fails_fast_calls_no_sometimes_unmet`.
