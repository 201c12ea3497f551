# ND5. An old watch is no witness when time alone makes its state stand again

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**Cause.** A watch that held before the window asks only whether its state stands. That dropped the times which the state asks `has_reached` about, so no alarm was set for them.

**Fix.** The witness keeps the earliest time that any of its states has asked about as its deadline.

**Test.** `an_old_watch_is_a_witness_only_if_time_makes_its_state_stand_in_the_window` in `seedbed-sim`, which failed before the fix.
