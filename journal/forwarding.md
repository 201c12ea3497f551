# A leader that its workers cannot reach

## The problem

Raft only asks whether coordinators reach each other. In an audit on real machines, a leader that was cut off from the workers alone
kept leading, and nothing was saved for as long as the cut lasted.

## Options

Only the first was built, so this comparison is by reasoning.

| | Forwarding through a follower | Handing leadership over |
| --- | --- | --- |
| Groups of workers reach different coordinators | All of them work | One group is always stranded |
| A cut that comes and goes | One caller changes its route | An election each time, or a hold-down that misses the next cut |
| Cost | A follower carries the bytes twice | Every worker resends, and the successor may lag |
| Clients | The same mechanism | The leader cannot know of a client that never reached it |

**The follower ends the caller's TLS, and opens its own.** An opaque tunnel would keep TLS from end to end, but a coordinator is trusted
with the whole ledger anyway. The leader would also see the follower's address, and send other workers there for builds.

**A late leader must not look like a cut.** Otherwise a thousand handshakes land on a machine that is already too busy. So a link keeps its
session while it tries a follower, has at most one try open with each, and moves only if the leader is still unheard when the try succeeds.

**Heartbeats went from every 2 s to twice a second,** and the leader sends them only while it hears the caller. Without that, a cut of
the caller's bytes alone is invisible to the caller. Their cost on a fleet of a thousand workers has not been measured again.

## Measurements

The `out-of-reach` episode of `fleet-faults`, with three coordinators and two workers on one busy machine, played nine times. The figure
is the longest gap between verdicts at the clients.

| What the proxies hold back | Gap |
| --- | --- |
| Both directions | 1.4 and 1.7 s |
| What the leader sends | 1.0, 1.2 and 1.4 s |
| What the leader hears | 2.5 and 2.7 s |

In the other two plays the gap was under 0.1 s, probably because the callers were still on a forwarded route from the play before.
