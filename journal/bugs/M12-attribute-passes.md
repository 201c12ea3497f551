# M12. `exhaustive` was dropped in silence, and `fails` accepted a check that judged nothing

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** `exhaustive, strategy = pct` sampled 100 seeds. `fails = "few peers"` was green for a window that read a misspelt value.

**Cause.** The later option replaced the earlier. `fails` compared only the name of the check.

**Fix.** The two options together turn that test red, and say why. A compile error came first, but it stopped every other test of the target. `fails` is not met by "it had no witness", "its window never opened" or "it could not fail". A test
that used `fails` to show that silence is caught turns red; a wait for the witness serves that purpose.

**Test.** `a_test_has_one_strategy`, and `fails_is_not_met_by_a_check_that_judged_nothing_and_another_failure_is_saved`.
