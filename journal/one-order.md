# One order of events

## The problem

A scenario could say "release one part, restart the receiver, release the other", and both parts reached the second boot. The race did
not form, and broken code passed. A wait for a gate left the caught datagram for the next wait, so a node that never retried passed 100
of 100 seeds. An event of a dead boot met the wait after the restart.

These had one root. The world applied a whole turn before the scenario saw any of it, and queued the scenario's actions behind that. Each
had its own patch in sight, but three separate searches had each found kinds that the others missed. So the rule came first, as
[`docs/internals/order.md`](../docs/internals/order.md), and the simulator and an independent model were then written from that page.

## The boundary came first

To apply effects one at a time, or drop some, the world must get them as data. A node's driver used to take slots in the world's tables
while the node ran. Now a turn takes a `Turn` and gives `Effects`. A node numbers its own timers, and its disk's values lie beside it. The
world only counts writes, and says how many are durable. That also makes a write that a crash cuts off harmless, since no sync covers it.
The `echo` storm kept its log hash through both changes.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Can a wait stop inside a command's turn? | Leave the turn unfinished until something needs it; finish it before the next line | Finish it. `view` and `held` only borrow the simulator, so they could not finish it, and `command` and then `crash` would undo the command |
| When does the node's code run? | When its input is logged; at its first effect | When it is logged. Only the node knows whether a port has a receiver, and the log needs that first. A panic is then known too, and a crash cannot hide it |
| What does `pause` do inside a turn? | Finish the turn first; keep the rest | Keep the rest. Otherwise `never` of a paused node's events fails on events from before the pause |
| Do other actions finish the turn? | All; none; those that start a turn | Those that start a turn. Then only one turn is ever open, and a gate or a cut can still fall between two sends |
| How long is a restart? | 1 ns; 1 ms | 1 ms. One nanosecond mends WireGuard's timestamps, but not a protocol that counts milliseconds |
| What does `pause` do to a node that a fault has crashed? | Nothing; put off the boot | Put it off. Otherwise the node boots and acts inside the pause |
| When does a released datagram arrive? | At once; after the least latency; also after earlier ones on its link | The last. With the second, holding only part 3 and releasing it at once would put it before parts 1 and 2, which no script asked for |
| How do gates compose? | In the order added, a release going on to later gates; by kind, at the send | By kind. In a pipeline, `hold(first(1))` and then `hold` of the rest would catch the first again on its release, and `hold` before `duplicate` could not keep a copy |
| Who receives a datagram for a node that starts later? | Set `Datagram::to` at once; keep it `None` | Keep it `None`, and route by the address. Monitors pass `to` to `View`, which has no entry for a node that is never declared |

A wait for a gate or a watch ends at its event because both are read as of the entry that is being shown. A gate keeps the log's position
for each recent catch, and a watch for the event that met it. That composes with `and`, which a special case in the wait would not.

## A wait that came too late

When a wait fails, its condition is tried on the entries from before it began. The log forgets them during a long wait, so they are copied
out just before that. A pure `matches` method on `Condition` would need no copy, but every user's condition would have to implement it.

## What it cost

All figures are CPU seconds of the `echo` storm with 500 nodes, in the release profile without LTO, in alternating runs. The machine
was shared, with a load of 18 to 34 on 32 cores, so memory was slow and the spread is wide. Every run had the same log hash.

| Version, 2,000,000 datagrams | Runs | Median (range) |
| --- | --- | --- |
| 62799eb | 9 | 0.64 (0.47 to 0.73) |
| One order, no prefetching, and flights kept for 1,024 entries | 6 | 2.43 (1.58 to 3.16) |
| Flights kept for 64 entries, two sizes of slot, and a draft of the world's prefetching | 9 | 1.14 (0.83 to 1.62) |
| The final prefetching, together with private memory for every boot, which has its own cost | 6 | 2.00 (1.07 to 2.35) |

The first guess was that the extra copy of each payload, and returning to the scenario after each effect, would be the cost. A profile
showed cache misses on the table of flights instead. Keeping ended flights for the message about a late wait meant that each new
datagram went into a slot that had gone cold. So a failed wait now looks back over 1,024 entries for a node's event, but only 64 for a
datagram. Prefetching left the public API, since no node that we did not write could use it, but the world still asks for the next flights.

The third row is still 1.8 times as slow as the first. In its profile, what stands out is misses on each node's table of timers, which used
to be prefetched, and copying payloads. The three changes in that row were not timed apart, and nothing was timed on a quiet machine.
