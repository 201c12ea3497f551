# DM4. `compare` switched the planted defect on, and called a real bug old

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** Two settings of a table changed, and the second night met a real bug in the group of a planted defect. `compare` said that the old build had it too.

**Cause.** An example was tried with the settings of the other night's nearest table. The table that must fail had the fewest settings, so it was the nearest.

**Fix.** Only a series of which the night judged a run lends its settings. `report.json` has counted those since 0.6.0, and never counts a table that must fail, so stored nights need nothing new. A find under other settings names them.

**Test.** `compare::an_example_is_never_tried_with_a_planted_defect_and_other_settings_are_named`.
