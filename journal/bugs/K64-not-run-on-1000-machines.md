# K64. This release has not run on 1,000 machines

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** The brief's night was last run at that size before the storm grew slower, and before heartbeats became four times as
frequent.

**Cause.** No such fleet was available.

**Fix.** None. Three nights ran [on 500 machines](../two-nights-on-real-machines.md), which were all that could be had.

**Test.** None is possible without the machines.
