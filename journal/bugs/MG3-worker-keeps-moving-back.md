# MG3. A worker kept moving back to a direct link that lost every large packet

Status: fixed

**Found by** trying [BZ5](BZ5-idle-leader-loses-large-packets.md)'s fault on a worker's link to the leader alone.

**How it showed.** The worker changed its route every few seconds. Each large report stalled the direct session, a follower took it over, and within a second the worker moved back, which gave the report 1.25 s to arrive.
Verdicts still came: one sweep took 99 s and 29 moves, against 93 s and 8 moves with the fix, once each on a busy machine. But a report that needs longer than that would never arrive.

**Cause.** A new direct connection counted as a sound link, and a handshake is small.

**Fix.** If a direct session stalls within a minute of a move back, the caller stays with its follower for 10 s, and then twice as long each time, up to 10 minutes.

**Test.** `a_worker_stays_with_a_follower_once_its_direct_link_has_stalled_twice`.
