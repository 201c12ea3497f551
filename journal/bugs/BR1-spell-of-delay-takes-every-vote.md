# BR1. A spell of delay made every coordinator rejoin, so one death then stopped a cluster of five

Status: fixed

**Found by** a tester of the fleet, a model. It came with a fix of UG5, and was in no release.

**How it showed.** The round trip rose to 1 s, and all five began to rejoin in the same second. One was killed. The other four waited for it, on a sound network.

**Cause.** openraft's timeouts are fixed when it starts, and the only way to start it was to close the store and rejoin.

**Fix.** Raft alone starts again, once the old instance has finished all its writes. The store stays open and the same processes stay trusted, so nothing can have been forgotten, and the incarnation goes on.
A store that is opened still has to rejoin. It costs an election if the leader does it.

**Test.** `a_spell_of_delay_takes_no_vote_away_and_leaves_no_long_timeouts`, with one of three down. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
