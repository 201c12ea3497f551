# VE1. The kept regressions of a target with `test = false` were never tried

Status: fixed

**Found by** a lead from reading the harness.

**How it showed.** `cargo test` was green and silent, with a kept failure in the directory of such a target.

**Cause.** The other targets' tests left the file to its own target, since that exists. Cargo does not run it.

**Fix.** They are red, and say to use `#[ignore]` in place of `test = false`. `seedbed keep` refuses such a target, because the package may have no other test to complain.
A team that runs that target by name has to make the change.

**Test.** `a_kept_failure_whose_target_cargo_does_not_test_is_red_and_no_more_are_kept`.
