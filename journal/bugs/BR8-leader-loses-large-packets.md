# BR8. A leader whose links lost every large packet led for ever, and saved nothing

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** One machine's links dropped packets of over 1,400 bytes. It led, and had saved nothing after 120 s, beside two sound followers.

**Cause.** Heartbeats are small, and have a connection of their own, so the followers stayed loyal.

**Fix.** A leader steps down once it has led and applied nothing for 6 s, and its appends have stalled twice to so many peers that the rest are no majority. It starts Raft again, as for
[BR1](BR1-spell-of-delay-takes-every-vote.md), and does not campaign for 5 s. Entries that move, however slowly, are no stall. If every link has the fault, it costs an election every few seconds, while nothing could be saved anyway.

**Test.** `a_leader_whose_links_lose_every_large_packet_is_replaced`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
