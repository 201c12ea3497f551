# Keeping a thousand workers attached to the leader

## The problem

After the leader is killed or paused, verdicts must be saved again within 2 s, and the election takes 1.1 s of that. A
paused leader closes no socket. The coordinators may have one core each, and every packet costs them a system call.

## One connection, or one to each

The first design was one connection for each worker, with a 500 ms deadline on the leader's heartbeats. We dropped it
before building it, for two reasons that are arithmetic and not measurement.

- Five heartbeats a second to 1,000 workers are 5,000 messages a second. A night's real traffic is about 2,000.
- A leader that is merely late looks dead. Every worker then reconnects, and 1,000 handshakes land on the machine that
  was already too busy, or on a successor in the middle of its election.

Instead each worker and client stays connected to every coordinator, and the winner of an election says so on the
connections that it has. A link moves when someone leads in a later term, and for no other reason, so no timeout sits on
the path of a failover and heartbeats can be 2 s apart. The price is idle connections: with 1,000 workers, a follower used
3% of a core and the leader 4%.

A leader that misses its quorum keeps its workers for 3 s more, in case it was only busy. That is safe, because the ledger
lets it save and answer nothing meanwhile.

At first a link also refused any term below the highest that it had ever seen. A cluster restored from backups would then
have been ignored by its own workers for ever. It now compares terms only while it has a session.
Heartbeats have since become more frequent, so that a link can [go round a cut](forwarding.md).

## Leases are pushed, and are not replicated

The leader knows each worker's slots and what it holds, so a report is also the request for more, and the next lease
leaves before the verdict is synced. A new leader reads what is pending, and waits 500 ms for workers to list what they
hold. Their unconfirmed results are saved at once.

Several rare races could leave the dispatcher believing a job done that the ledger lacks, such as a write from an old term
landing after the new one has read. Rather than close each, the leader reads a sweep again if it stays open with nothing
left to dispatch. Any such slip costs a second and a rerun.

## Measurements

All on one busy 32-core machine, over loopback, with three coordinators pinned to a core each. One trial each.

| Workers | Sweep | Result |
| --- | --- | --- |
| 1,000 processes | 40,000 runs of about 1 ms, shipping a 2.7 MB build | 6.5 s. The leader used 4.5 s of processor time and 134 MiB |
| The same, with the leader and 100 workers killed after 4 s | The same, build cached | 6.1 s, with the same 40,000 hashes |
| 1,000 stand-ins that sleep (a throwaway program), leader paused after 5 s | 40,000 runs, bound 9.4 s | 10.7 s. The longest gap between confirmations was 1.18 s |

## What was wrong

**A generous buffer.** The leader held up to 256 MiB of results waiting for the ledger. Under saturation that was 2.4 GB once
decoded, and each waited 3 s. With a limit of 8 MiB, and verdicts kept encoded inside the ledger, the peak is
470 MiB. Workers keep what is unconfirmed anyway, so the queue belongs with them.

**One runtime for everything.** A second 1,000-process trial, with other work competing for the coordinators' cores, went
through two unneeded terms. A runtime serves tasks in turn, so Raft's heartbeat waits behind every worker's report. The
ledger now has threads of its own. With one-core coordinators saturated by 1,000 stand-ins, three alternating trials gave:

| | Verdicts a second | Longest gap between confirmations | Unneeded elections |
| --- | --- | --- | --- |
| One runtime | 8,700 to 10,200 | 77 to 293 ms | 1 |
| The ledger on its own | 8,500 to 10,400 | 19 to 63 ms | 0 |

**Two writes in flight.** We reasoned that more would only shrink the batches. But a write has four stages, and two left
some idle. In two alternating trials on a noisy machine, two writes gave 9,800 and 14,100 verdicts a second, four gave 26,200
and 18,600, and eight gave 15,200 and 27,600. That rules out two and cannot tell four from eight.

## Why not gRPC

The usual Rust stack needs `protoc` or checked-in generated code, and the messages are already serde types. Length-prefixed
postcard over rustls is one short file. A role is the name in a certificate and a service is a TLS application protocol, so
one function authorises every connection, before any of its bytes are decoded.
