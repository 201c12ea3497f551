# DI2. Twins ignore a worker's memory

Status: fixed

**Found by** a tester of the fleet's records, a model. A tester of the operator's tools found it too, as DJ2.

**How it showed.** A worker with `--memory-mib 512` and four slots held 2,287 MiB.

**Cause.** The worker's own process held both logs, and a lease counted only the run's attempt.

**Fix.** The logs are [streamed](DK4-twins-have-no-memory-limit.md). A lease with a twin counts twice the largest attempt of either build, and 186 MiB, which is the most that the comparison keeps.

**Test.** `a_twins_time_and_memory_count_for_its_run_and_for_no_run_or_audit_without_one`.

**Cost.** A small worker starts fewer runs with twins at once, even where the logs turn out equal: two at 512 MiB. As with any run, one that exceeds the whole allowance runs alone.
