# K43. Confirming a failure took more memory than its run

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A real failure was `inconclusive` under a limit that the run itself met.

**Cause.** A replay holds its schedule, and may also survey or log the run, all within the run's own limit.

**Fix.** An attempt gets 512 more bytes for each decision that it is given, and the limit once more if it surveys or logs. Both follow from the
attempt alone, so every machine allows the same. A replay still needs about three times a pass's memory; it is now allowed to. So a failing run may
take over twice `--memory-limit`.

**Test.** `a_failure_of_a_run_that_barely_fits_in_memory_is_replayed`. Under the old command its run is `inconclusive` at that limit.
