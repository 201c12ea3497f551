# WA4: A new leader refuses a sweep before its workers have joined

Status: fixed

**How it showed.** The only worker that was large enough for a table's `memory_limit` was far away. A sweep that was submitted as the leader died often exited 2, and was told to lower the limit.

**Cause.** The new leader judged by the workers that had joined it so far. It judged a build's glibc in the same way.

**Fix.** In its first 5 s a leader holds such a submission, and accepts it as soon as a suitable worker joins. A repeated submission gets neither check.

**Test.** `a_new_leader_waits_for_its_workers_before_it_finds_them_wanting`.
