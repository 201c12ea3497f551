# TH1. Through a tap, a lookup can spend on one dead peer the requests of those that overlap it

Status: limit

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that asks failed candidates again without end passed 16 of 16 seeds. Release 0.2.0 caught it in seed 0.

**Cause.** The new excuse for a lookup whose time ran out does not ask whether dead nodes account for that time. Since C9, nothing else
bounds the requests to a silent peer.

**Fix.** A lookup is not excused if it asked one peer in vain over six times. That allows three distances, each asked twice. A reviewer pointed out that a tap counts a request for
every lookup that may have made it, so at first the limit held only for a node that reports its own.

A lookup now has a second list, of the failures that are surely its own. Through a tap those are the requests that no other lookup can have
made. A request that never gets a session shows only as openers, so an opener counts too if one lookup is open, it knows of the peer, nothing
else is being asked of that peer, and a `request_deadline` has passed since the last that counted. A node whose lookups always overlap, or
whose `lookup_deadline` is under seven request deadlines, can still hide there.

**Test.** `a_lookup_that_spent_its_time_on_one_dead_node_counts`. The tester's broken node is now caught, and the correct one passes its 16 seeds. For the tap,
`a_tap_shows_a_lookup_that_spent_its_time_on_one_dead_node`, and `dead_peers_asked_for_ever_through_a_tap` in `.ci/variants`. Both failed without the fix.

## Overlapping lookups

A request that any of several lookups can have made now counts for each, against six for every lookup that has been open beside it. So no node asks without end.
`overlapping_lookups_may_each_spend_only_their_share_on_a_dead_node` is the first case of it, and fails without the fix.

One lookup can still spend another's share. An opener names no lookup, so twelve of one are the same datagrams as six of each of two, which is lawful. No rule on the wire can
tell them apart. With short lookups that always overlap, the bound is never reached. A node that reports its lookups' requests is judged exactly.

Counting only the rivals that know of the dead peer was considered. It is unsound, since a node may give any lookup a record that another has found. A node that does this always is caught in the runs whose lookups do not overlap.

Expected to fail: `tests/open-bugs/kit/TH1`.
