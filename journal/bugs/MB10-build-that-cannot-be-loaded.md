# MB10. A build that needs a newer glibc is asked whether it has a `#[seedbed::test]`

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: wrong advice.

**Cause.** Any program that ended without a greeting got that question.

**Fix.** One that has a table of scenarios, and has failed, is said not to have started, with the usual reasons.

**Test.** `a_build_that_cannot_be_loaded_is_not_said_to_lack_scenarios`.
