# M15. `replay --adapt --out` panicked on a build of 0.1.0

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** Adapting a failure to a parameter that fixes it exited 101 with a panic.

**Cause.** Such a build reports the schedule of a failure only, and the code expected that of a pass.

**Fix.** The schedule that was applied is saved instead. Such a build takes no step that the schedule lacks, so it gives the same log.

**Test.** None in the repository, since its tests have no build of 0.1.0. The tester's case was run with one.
