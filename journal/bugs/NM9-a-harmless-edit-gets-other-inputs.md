# NM9. A harmless edit gives nodes other inputs, and twin runs offer no id to accept

Status: limit

**Found by** a tester of twin runs, a model. Class: no answer. It was in no release.

**Cause.** Each build got its faults from the strategy. `guided` starts an episode for a node with unsynced writes, and draws for each datagram in the order of sending. Both take from one stream of random numbers, so all its later choices shift.
What a crash kept of the new file was another input too.

**Fix.** [Both builds are compared under one schedule](../twin-runs-under-one-schedule.md#the-same-faults), and a file that only one wrote is no input.

**Tests.** `both_builds_get_the_same_faults_whatever_the_strategy_aims_at`, which failed without the fix, and `faults_are_aimed_at_a_write_that_only_one_build_has`.

**Limit.** One more timer shifts the ids of later ones, and with them latencies and draws. Under one schedule the tester's voters then still had only 2.1% compared. The report offers entries for that.

No case: the nodes really are given other inputs, so 106 is the answer that is meant.
