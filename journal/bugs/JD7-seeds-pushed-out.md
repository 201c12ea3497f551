# JD7. The reference node's lookup from afar could skip its closest peers

Status: fixed

**How it showed.** A night at e7acc3fb failed `lookup-finds-closest` in 8 of 60,000 runs, each of 148 nodes or more.

**Cause.** The lookup read the table only after following its guides. Closer peers, which may be dead, could by then have pushed one of the closest eight out of the sixteen that it takes.
[JD1](JD1-evicted-during-a-lookup.md) came from the same delay.

**Fix.** The lookup keeps those eight from its start. The check is unchanged.

**Test.** `a_lookup_keeps_its_closest_peers_when_closer_dead_ones_are_learnt`.
