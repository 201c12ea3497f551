# GV1. After a range is replaced by one value, `compare` calls a bug `GONE` or `NEW` in one and the same build

Status: fixed

**Found by** a developer who read [AM1](AM1-compare-redraws-parameters.md)'s fix, a model. Class: wrong pass.

**How it showed.** A node fails at a load of 90 or more. One night has `load=1..100`, and the next `load=50` or no `load`. The group was `GONE`, although `1..50` leaves it undecided.

**Cause.** Only the other night's setting was asked whether it is a range.

**Fix.** If either night draws a parameter whose value differs, a trial that does not fail is `UNDECIDED`. Two fixed values are still compared, since a parameter can be the fix, and one that changes the scenario's calls is stale as before. The line now names both values.

**Test.** Two rows of `an_example_keeps_its_parameters_if_the_other_night_could_have_drawn_them`, and `a_group_that_is_gone_with_another_fixed_value_names_that_value`. Both were seen to fail without the fix.
