# AH3. A night with known failures that is open across the upgrade gives 106 to its own key

Status: fixed

**Found by** a tester of the operator's tools, a model, in 0.4.0.

**How it showed.** `wait` gave 106 and said that another key had submitted the build, on a cluster with one key.

**Cause.** Format 3 stored no submitter, and none was taken for another's. A restore did the same, since all its keys are new.

**Fix.** A restore removes the submitters. `wait` polishes a sweep that has none, with its build in a worker's sandbox, since it may be anyone's. Restored sweeps
then share the fleet as one team.

**Test.** `a_backup_taken_under_load_from_three_coordinators_restores_onto_five` checks the restore, and was not seen to fail. `a_sweep_without_a_submitter_is_polished_for_any_key` has `wait` polish restored sweeps, of which one must be green and one red. The tester's case is right now, and a like one
with a restore gave 106 before the fix and 0 after.
