# CI9. A schedule of faults waited for a purge that was not due

Status: fixed

**Found by** the first schedule of `.ci/faults`, which stopped once at a load of 280, after 60 s without a purge of the log.

**How it showed.** The history has new verdicts in each 5 s of that minute, but only about 380 in all. Two starved workers, one of them always
broken, had also to unpack a build of 100 MB again and again. The leader kept its term and applied 450 entries.

**Cause.** The test was wrong. The log is purged by bytes, up to 512 KiB here, and so the wait was a demand on the machine's speed.

**Fix.** The wait goes on past its patience only while new verdicts still come, and are too few to have filled the log twice at 256 bytes each. A cluster
that stalls fails as before, and so does one that has saved 4,096 verdicts without the purge. The seeds, the load and the patience are the same.
The product did not change.

**Test.** `.ci/faults`.
