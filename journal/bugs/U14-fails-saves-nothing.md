# U14. A test with `fails` saved nothing when another check failed

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** It printed a story without an artifact or a command.

**Cause.** That path did not save.

**Fix.** It saves like any other red test.

**Test.** `fails_is_not_met_by_a_check_that_judged_nothing_and_another_failure_is_saved`.
