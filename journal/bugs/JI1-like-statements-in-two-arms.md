# JI1. The id of a statement in an arm depends on whether another arm has the same one

Status: fixed

**Found by** a tester, with one `unwrap()` statement in two arms of a `match`. Fixing one renamed the other, so a listed failure turned red and the true fix was stale. A listed id could also pass to a new bug in the other arm.

**Cause.** The heads of a line's blocks counted only while it had a twin. And confirming a fix knew the old build's other panics only by their causes, which number like ones.

**Fix.** The names of the arms around a line always count, as its function's does. Their fields and guards do not. Always counting every head would rename a panic at each edit of a condition around it. A panic that the old build had is also recognised by its id.

Identical statements that only an `if`, an `impl` or the inside of a pattern tells apart are as before.

**Test.** `a_statement_in_an_arm_has_a_digest_of_its_own_whatever_the_other_arms_have` and `a_panic_that_the_old_build_had_at_its_site_hides_nothing_if_a_fix_changes_its_cause`.
