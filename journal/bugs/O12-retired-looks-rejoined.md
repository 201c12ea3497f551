# O12: A retired coordinator's metric says that it has rejoined

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** `seedbed_rejoined` stayed 1 on a coordinator that was cut off and retired.

**Cause.** The metric came from a phase that never noticed a lost leader, and counted waiting for an election too.

**Fix.** It is 1 only while the coordinator leads or hears a leader. One that is cut off cannot know of its retirement, so nothing
narrower would do. It is now 0 on the followers during a long election.

**Test.** `a_follower_that_hears_no_leader_says_so` covers the phase. No test reads the metric.
