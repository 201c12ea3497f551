# BZ5. An idle leader whose links lose every large packet never steps down, so no new build can be submitted

Status: open

**Found by** a tester of the fixes, a model. It is [BR8](BR8-leader-loses-large-packets.md)'s fault, on a cluster that has nothing large to write.

**How it shows.** `sweep --detach` with a new build has not ended after 75 s, and `cluster status` shows nothing wrong. Nothing is lost. With the same fault on a follower's links, the sweep is accepted in 1 s.

**Cause.** A leader steps down only if its entries stall. Nothing large reaches this one, directly or through a follower, so it has no large entry, and its small ones are saved.

**Fix.** None has been tried, for lack of time. An idle leader could now and then send its peers a large message, and count a stall of that like one of entries.

**Test.** The expected failure `ledger/idle-leader-loses-large-packets.py`.
