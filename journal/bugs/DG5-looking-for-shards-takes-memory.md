# DG5. Looking for shards counted against the memory limit

Status: fixed

**Found by** a tester, a model. Class: a wrong answer. A run that fitted on one core was `inconclusive` on a machine with more.

**Cause.** The world listed all coming events only to count them, and forking allocates before any shard exists. Only an attempt that had shards was executed again on one core.

**Fix.** The world looks for 128 events and lists none. An attempt that has begun to fork is executed again if it does not finish.

**Test.** `looking_for_shards_takes_no_memory_from_a_run_that_just_fits`, which failed before.
