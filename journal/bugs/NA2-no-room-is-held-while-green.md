# NA2. A disk that filled before the first failure left a red night with status 1 and no report

Status: fixed

**Found by** a tester of the fleet's fixes, a model.

**How it showed.** Another program filled the disk while 150 runs passed, and then 3 failed. The folder had no report and no example. `wait` and `run` also exited 1 for failures whenever a report or a line could not be written.

**Cause.** There were two. Room was held only from the first failure on. And a failure outranked only two chosen errors, an interruption and a missing artifact.

**Fix.** Room is held as soon as the build is kept, which with `--out` is at the start. One rule replaces the two exceptions: 100 and 107 outrank every error that has no status of its own. The error is still printed, and so is a report's.

**Test.** `a_disk_that_fills_while_the_night_is_green_still_gets_the_reports_and_the_examples`. Three tests of MG2 expected 1 for a red night, and now expect 100. All four were seen to fail without the fix.
