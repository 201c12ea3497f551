# BZ5. An idle leader whose links lose every large packet never steps down, so no new build can be submitted

Status: fixed

**Found by** a tester of the fixes, a model. It is [BR8](BR8-leader-loses-large-packets.md)'s fault, on a cluster that has nothing large to write.

**How it showed.** `sweep --detach` with a new build had not ended after 75 s, and `cluster status` showed nothing wrong. Nothing was lost. With the same fault on a follower's links, the sweep was accepted in 1 s.

**Cause.** A leader stepped down only if its entries stalled. Nothing large reached this one, directly or through a follower, so it had no large entry, and its small ones were saved. A leader that lost only the large packets that come in would have stayed under any load.

**Fix.** A leader has each follower echo 10 KiB every 2 s, on a connection of its own. That fills a jumbo frame in both directions, and costs 10 KiB/s for each follower. An echo counts as lost only if nothing of it moves
while that follower goes on answering heartbeats. After three in a row the status and a metric name the follower, and the leader steps down if the others make no majority. Followers send no echoes, since only the leader's links carry work.

**Test.** `an_idle_leader_whose_links_lose_large_packets_either_way_is_replaced`, for three and five coordinators, and `an_idle_leader_names_a_minority_that_loses_large_packets_and_goes_on`.
