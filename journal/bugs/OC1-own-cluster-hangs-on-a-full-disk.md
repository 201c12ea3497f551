# OC1. A sweep with its own cluster hangs in silence when the disk fills

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** Another program filled the disk. After 155 s `sweep` still printed only a growing estimate.

**Cause.** Verdicts wait for room, and a leader with a worker counted as working.

**Fix.** The leader's load says when it cannot save: a write is being repeated, or only runs whose files were refused are left. A sweep's own cluster counts that as a stall, and exits 1 after 45 s. `sweep` and `wait` say what they wait for.

**Test.** `a_verdict_that_waits_for_room_shows_in_the_status_and_its_job_stays_open` and `a_run_whose_file_was_refused_is_repeated_only_once_there_is_room` check the load. Only the tester's script fills a real disk.

**Cost.** None.
