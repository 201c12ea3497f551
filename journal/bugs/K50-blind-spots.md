# K50. The stock scenario never gives a node a batch of datagrams, so such bugs pass by default

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading, apart from two. The tapped reference node with `dead-peers-handed-on` passed 8 of 8 runs. A node that was deaf
to one datagram every 2 s, for 12 s, passed 5 of 16.

**Cause.** The kit reads no packets, trusts a node's events, and limits its faults.

**Fix.**

| Blind spot | What closes it | What is left |
| --- | --- | --- |
| A success that is only claimed | A request that ends with a reply fails if no datagram has come from its peer | A peer that reports no answers, and has sent something else |
| A stray reply that equals the true one | A datagram that left at the instant of a true answer must have arrived | A peer that sends later than it reports. Once the true reply has arrived too, nothing differs |
| A tapped node gives out or keeps dead peers | The wire misses some failures, but those that it shows are a lower bound, which is all that these two rules need. A reply's part, or a handshake, clears the count (but see TM11) | A tapped node that gives up on a peer too soon is judged only if the peer was undisturbed |
| Memory that grows in one jump | The free jump was for a hash table that doubles, so it is at most what the node held before | Growth before the calm tail's first minute is over, up to the bound of `no-runaway` |
| An ignored request or reply whose retry is taken | An act on a datagram as it arrives pays for that one alone. Only a later act pays for several | A node that never acts at once |
| No fault over 2 s | The scenario overrode `set_longest_fault` in silence. It now keeps that limit, and the calm tail waits for it | As in any scenario, long outages must be asked for |

The rule on strays first took any peer to label its replies. An existing test showed that one with plain labels would have had its askers
blamed, so the rule waits until a peer has shown that it sends as it reports.

**Batches were tried, and failed.** With backlogs left whole, a node that cannot take two datagrams at once was caught in the first seed. But
the checks take what a node does to be its answer to the last datagram. In 16 runs of 8 nodes, the `discv5` crate then failed in five new
groups, 10 times in all, such as "a request took another's reply" and "a pong gives the wrong address". They were not traced, but each rule
rests on that assumption. Excusing a pause as widely as a stall should stop them, and would undo K26. The fault `preempt` does make batches, and catches that node.

**Test.** Each of these failed without its fix: `a_stray_reply_is_seen_even_if_the_true_one_is_on_its_way_and_says_the_same`,
`a_tap_shows_enough_failures_for_a_dead_peer_to_be_withheld`, `the_tap_shows_a_node_that_gives_out_dead_peers`, `that_jump_may_only_double_it`,
`a_prompt_answer_to_a_retry_does_not_make_up_for_an_ignored_request` and `nor_does_taking_a_second_reply_make_up_for_ignoring_the_first`.
`the_stock_scenario_keeps_a_longer_limit_on_faults` and `a_reply_that_is_only_claimed_fails_even_if_no_answer_is_reported` were not run against the old code. `memory_may_jump_once_but_not_keep_growing`
had a ninefold jump, and now has a twofold one.

## Batches, the second time

Three seeds in sixteen have the shape `batches`, if a node has sockets. Backlogs stay whole there, and a pause excuses what a stall does. The other thirteen keep K26's strictness,
and the runs of plain nodes do not change.

Of 500 such runs of the `discv5` crate, three were red. In two, the kit took a handshake to answer the last of two challenges in a batch. It now takes it to answer neither,
after a stall or a blocking call too. The third was [AA33](AA33-large-sweep-discv5-crate.md). Then 1,200 runs had no false alarm.

The case is now the test `a_pause_gives_a_node_a_batch`. `a_handshake_may_answer_either_of_two_challenges_that_were_read_together` fails without its fix.
[AA18](AA18-stock-checks-miss-claimed.md) has what is left of the table above.

## A batch is no stall

That excuse was wider than its reason. Every pause of such a run counted as a stall, even with nothing to read, and excused an early timeout or a dropped part at any later time of a request.

A batch is now a disturbance of its own, at the instant at which a datagram that waited is read. It excuses only what rests on knowing which datagram the node acts on, or what a tap can miss among them.
`a_batch_excuses_only_what_may_be_mistaken_at_that_instant` failed without that. The `discv5` crate passed 400 runs of the shape. The case's second row, with `preempt`, is back as `so_does_a_stall_in_any_shape`.

[FR3](FR3-late-stray-and-early-give-up.md) closed the rest.
