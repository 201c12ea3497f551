# NJ9. With short timers, the `discv5` crate is often red against its shipped list

Status: open

**Found by** a tester, a model. Class: wrong failure, of known defects under groups that were not listed.

**How it showed.** At 50 nodes, about one seed in 40 failed `upkeep-runs`, mostly with [short timers](../short-timers.md), full tables and a long run. Seed 800404 of the default sizes failed `undisturbed-request-succeeds`.

**Causes,** from the logs and the crate's source. All three are defects of the crate, which the kit put in the wrong group.

| Story | Defect | Mend |
| --- | --- | --- |
| A newcomer waits a minute for a place, gets it, and is never pinged | `waiting_peer_never_pinged` | A cause of its own, which is listed: a peer that took another's place and has never been pinged. After one pong it is like any other |
| A pong brings a peer back, and the peer later shakes hands. The kit took the handshake for its return | `pong_revives_peer_unpinged` | The listed cause stays if the latest ping left as the node shook hands with a newcomer |
| A late request makes the peer drop its session. It repeats that challenge to a request that begins afterwards | `opener_fails_requests` | The listed phrase lasts until that challenge expires, or the peer makes new keys |

The check had a fault too. A peer counted as having entered by a handshake if the node was handling anybody's. That is how the first defect showed at all, and it could have failed a correct node whose
newcomer had missed a request while it waited. Now it must be the peer's own handshake. A peer that took another's place is judged if nothing has disturbed the two since theirs.

**The repaired crate then failed** 12 of 29 runs of that shape, rightly. Its repair began the pings when the service noticed the newcomer, and an idle service never does. A second repair now wakes it.
Two of 32 such runs still fail with that cause (seeds 7 and 12, with `nodes=50` and `shape=gentle,full_tables,long,short_timers`). In the one that was read, the newcomer shook hands again while it waited, and the log shows no ping in 310 s.
So the check is right and the repair is incomplete. Why was not found: restarting the timer where an insertion fails changed nothing.

**A wrong guess.** The second mend was first "the pong is the first sign of life after a failure". Two of 40 runs stayed unlisted. In the one that was read, the ping left before the failed request's deadline, at which a tap learns of a failure.

**Tests.** `a_peer_that_waited_for_room_has_a_group_of_its_own_until_it_is_pinged`, `another_peers_handshake_is_no_sign_of_life_of_the_one_that_is_stored`,
`a_tapped_node_checks_on_a_peer_again_once_that_has_come_back` and `a_peer_that_challenged_an_overtaken_message_has_that_group_until_its_challenge_expires` fail without their mends. The example's `waiting_peer_never_pinged` is the defect's script.

**Left to try.** Trace both failures, in the repair or in the check.

No case: none has been written, since it needs the repaired crate. DO6's repair may have mended it, and its two seeds have not been run since.
