# TI3. `--adapt` confirms a fix after one more timer, if the bug needs a link's loss or a tie

Status: fixed

**Found by** a tester of the simulator's core.

**How it showed.** An edit set an unrelated timer first. Then 3 of 5 schedules that needed a lossy link's loss passed, and 10 of 15 that needed two timers of one instant to fire in one order.

**Cause.** Those follow the ids of events, as does a long run's base latency, and are no decisions. M22's salt keeps ids, so such a failure seemed to need no luck.

**Fix.** The failure's build also measures how often the schedule fails under other seeds, with its decisions passed to similar datagrams, and a fix must pass three times as many tries. That changes every id, and needs nothing new of a
build. Demanding that the stored losses and ties recur was rejected on paper, since a true fix changes them too. It is the last resort if the failure comes fewer than three times in 1,500,000 events: the schedule is then stale if a datagram that its link lost now arrives. Ties and base latencies get no such check, because kept writes and stalls cannot be passed to another seed, so all their schedules count as that rare. The manual says so. A failure that needs no luck costs 5 and 15 more attempts.

**Test.** `edits::a_failure_that_needs_a_links_loss_or_a_tie_outlives_other_ids` and `edits::a_failure_that_needs_a_very_rare_loss_confirms_a_fix_only_while_that_loss_happens`. The tests were not run without the fix. The tester's scripts were wrong before it, and are right now.
