# K59. The Kademlia example missed its lookup, for a reason that was only guessed

Status: fixed

**Found by** a reading of the project's own journal and history.

**How it showed.** It missed in one of 70 seeds, and its workload was changed. Five of 600 seeds were then said to fail (D6). CI ran four.

**Cause.** There are two, both in libp2p and both lawful. Replays with `RUST_LOG=libp2p_kad=debug,libp2p_swarm=debug` showed them.

| Code | Seeds | Missed | Why |
| --- | --: | --: | --- |
| 0.2.0, without the target's second join | 600 | 7 | In the five that were read, the target's first request or dial failed after 5 to 7 s. It does not try again for five minutes, so the guess was right |
| 0.2.0 | 600 | 0 | D6's five were not reproduced with seeds 0 to 599, and it names no seeds |
| This release, before the fix | 3,000 | 1 | The target closed an idle connection while the lookup's request was on it |

The second is the scenario's fault. It waited 10 s between its two lookups, which is just libp2p's idle timeout. Kademlia takes a request
that dies with its connection for a failed peer, and does not dial again. The shrunk story was no help: it kept 198 decisions, since every fault
moves the instant of the close.

**Fix.** The scenario waits 40 s before each lookup, by when every connection has closed. Its faults, its check and its deadline are the same.
Seeds 0 to 5,999 pass, which alone is weak evidence for a rate of one in 3,000, so a script now shows the race with no fault. CI runs 32 seeds.
Restarts stay out, since a bootnode that restarts forgets its peers and a miss is then right.

**Test.** `a_lookup_misses_a_peer_that_is_closing_their_idle_connection`. Its first form asked 0.1 ms before the asker's own timeout, and
found its peer: the end that answered had closed sooner, and the asker dialled again. It now tries ten instants.

**An older form of the scenario** allows restarts and looks up 20 s after the calm. It misses at seeds 1 and 2, and the fault is that scenario's. In both, the bootnode crashes just after the target's handshake, the target's one request times out
10 s later, and libp2p does not join again for five minutes. So the lookup meets nobody who knows the target. With the same faults and a wait of 320 s, seeds 0 to 39 all pass. Nothing was changed in seedbed.
