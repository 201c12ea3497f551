# AE7. Without cargo, a kept regression whose target was gone was green

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** A warning, and `test result: ok`.

**Cause.** Cargo's error became a warning.

**Fix.** It is red. So is another target's file that cannot be read.

**Cost.** Where there is no cargo, an executable may be given only its own target's regressions.

**Test.** `kept::a_kept_failure_of_another_target_is_red_unless_cargo_shows_that_it_is_tried`.
