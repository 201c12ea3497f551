# FR3. The stock checks miss the stray of a peer that sends late, and a tapped node that gives up early

Status: fixed

**Found by** a reader of the fixes and their entries, a model. It was what was left of K50.

**Cause.** An answer was known only by the instant at which it left, so one late reply, or a pause, switched the rule on strays off. And a tap gave only a lower bound on a peer's failures.

**Fix.**

- An answer's datagrams are those that a tap has labelled with its id. Without a tap they are those that left while it was owed, which ends when the peer has sent as many whole replies as it has reported.
  The guess about whether a peer "answers at once" is gone. Answers that wait together cannot be told apart, since they may leave in any order.
- A tap now gives an upper bound too: the requests that it saw leave since the last sure success, less those that were answered early. It holds only while no request can fail unseen, which one
  may while it waits for a session, or behind others. So the bound must be below the most that the node has been seen to send to one peer at once.

The first form of the bound began only at the node's own pings, and caught nothing in 64 runs, since the reference node seldom pings a busy peer.

**Test.** These failed without the fix: `the_stray_of_a_peer_that_sends_late_is_seen`, `any_part_of_an_answer_shows_that_it_has_arrived_and_no_part_of_a_later_one_does`,
`a_tapped_peers_stall_or_pace_excuses_only_the_requests_own_parts` and `a_tapped_node_may_not_give_up_on_a_peer_before_enough_requests_can_have_failed`.
`a_peer_given_up_too_soon_through_a_tap` in `.ci/variants` fails at seed 3, and was not run against the old checks. The correct node passed 500 tapped runs.
