# TA9. The result of `--fail-fast` depended on `--jobs`

Status: fixed

**Found by** a tester of the fixes.

**How it showed.** Seed 0 failed and seed 1 was rejected. One job exited 100, and two exited 2.

**Cause.** Verdicts waited for their turn, and errors did not.

**Fix.** A run's error waits for its turn too.

**Test.** `an_error_in_a_later_seed_does_not_overtake_a_failure`.
