# NQ4. `--drop` on a crash's later entry blames the scenario

Status: fixed

**Found by** a tester, a model. Class: a false message. It was in no release.

**How it shows.** On "lost its disk" it says that the scenario declares this step. The same crash can be dropped at its first entry.

**Cause.** `begins` matches any decided entry with the step's id, so the schedule is left after the crash has been taken.

**Fix.** The schedule is left before the step's first entry, whichever was named.

**Test.** `a_step_can_be_dropped_at_any_of_its_entries`, which failed without the fix.
