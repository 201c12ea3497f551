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

**Review.** A tester who did not write the change read it, and ran nothing. The old test was wrong, and the new one is as strict about stalls and purges. But it no longer bounded time:
one verdict each 59 s kept it waiting for 67 hours, so a collapse of throughput did not fail.

The wait now also fails once 3 verdicts a second would have filled the log twice, which is about 23 minutes at 512 KiB. The machine at a load of 280 made over 6 a second.
The limit was not seen to be reached, and the reviewer has not read this change.

A developer who did not write that change has read it since. It is as strict as the first form about stalls and purges. It is not as strict about time: that allowed 60 s, and so also required a throughput, which no
promise gives.
