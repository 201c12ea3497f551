# M24. A search forgot the later failures of an attempt that died

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** An attempt had a known failure and a new one, and then exceeded the memory limit. The search exited 0 and called itself complete.

**Cause.** The attempt was made again only up to its first failure, and no gap was noted.

**Fix.** It is made again up to the last failure that it sent. Any attempt that was cut short after a failure is a gap, and a failed search with a gap
is cut short. It costs nothing.

**Test.** `a_known_failure_does_not_excuse_a_run_that_later_dies`, under `exhaustive`. The tester's case was wrong before and is right now.
