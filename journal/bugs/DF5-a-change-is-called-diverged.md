# DF5. A change's file is called `diverged`

Status: fixed

**Found by** a tester who was new to seedbed, a model. Class: false message.

**How it showed.** `log`, `shrink` and `diff` said that the run's verdict was `diverged`, although it had passed.

**Cause.** A change's two logs are stored as a divergence's are, and the messages named that outcome.

**Fix.** They say that it is the file of a change.

**Test.** `a_change_is_shrunk_told_replayed_and_accepted_and_then_hides_no_other`.
