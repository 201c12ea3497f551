# DM4. `compare` switched the planted defect on, and called a real bug old

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** Two settings of a table changed, and the second night met a real bug in the group of a planted defect. `compare` said that the old build had it too.

**Cause.** An example was tried with the settings of the other night's nearest table. The table that must fail had the fewest settings, so it was the nearest.

**Fix.** `report.json` says which series must fail, and those lend no settings. A night of 0.6.0 shows them by having judged none of their runs. That rule alone was tried first, and wrongly passed over a table whose runs all hang. A find under other settings names them.

**Test.** `compare::an_example_is_never_tried_with_a_planted_defect_and_other_settings_are_named`.
