# DG4. A stopped attempt with shards was never given up

Status: fixed

**Found by** a tester, a model. Class: a hang.

**Cause.** An attempt was stuck only while none of its processes used the processor, and idle shards wake every 50 ms.

**Fix.** Only the attempt's first process, with its nodes' executables, shows progress. It wakes while it waits for a shard, so a long turn there is not taken for a standstill.

**Test.** `an_attempt_whose_first_process_is_stopped_is_given_up_although_its_shards_stir`, which hung before.
