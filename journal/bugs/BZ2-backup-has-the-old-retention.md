# BZ2. A backup taken soon after the retention was raised had the old one, so the restored cluster deleted sweeps

Status: fixed

**Found by** a tester of the fixes, a model. It was a gap in the fix of [BR5](BR5-raised-retention-is-ignored.md), and was in no release.

**How it showed.** `max_ended_sweeps` was raised from 1 to 100, and a backup was taken. The restored cluster had the old limit, and deleted three of four sweeps.

**Cause.** A backup has the retention that the last collection of garbage stored, which could be a minute old.

**Fix.** If the stored retention is not the leader's, a backup first stores it.

**Cost.** Such a backup waits for one write.

**Test.** `a_backup_has_the_retention_that_an_edit_has_just_raised`, which was seen to fail with the fix switched off. The tester's case is right now.
