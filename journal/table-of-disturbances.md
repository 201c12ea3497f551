# One table of disturbances

## The problem

Thirteen files of stock checks tested for disturbances themselves, through ten predicates on three structures. Nothing
said what excused a rule, and a review of past bugs counted 47 in the checks and the tap. A node's defences need more
excuses (a rate limit, a ban, a filter), and each would have gone into most of those files.

## The choice

- `history/disturbances.rs` is the table: a row for each node, in a vector, and one for each pair that was ever
  disturbed. A row holds the latest time of each kind, 6 for a node and 11 for a pair, in 48 and 96 bytes.
- `excuses/mod.rs` lists the excuses of every rule, in one exhaustive `match`. An excuse is some kinds, whose they are,
  how far back they count, and a condition on the profile. Eleven named lists serve single clauses, shared inferences and wording.
- A check asks `is_excused(rule, node, peer, start)`.

A new excuse is a kind, the place that enters it, and a line for each rule that it excuses. A check whose rule has only
the node's own excuses passes no peer, which saves a lookup. It must pass one when its rule gains an excuse of a pair.

These were weighed and not built:

| Option | Why not |
| --- | --- |
| Keep every interval | Each question is "since when, until now", which the latest time answers. Intervals grow with the run. The property test uses them as its model |
| A square matrix of pairs | 5,000 nodes would need 1.2 GB, though few of their pairs ever talk |
| Ask about every excuse at the deadline | An open duty's alarm prolongs the run, so logs would change. `begins_excuse` closes duties from the same lists |

Three things stay outside the table, since "has it happened since" cannot express them: the clock that stops in a pause,
which deadlines use; when a datagram was really read (`has_just_read`, and whether a challenge expired during a pause,
a sync or a blocking call); and whether one datagram is a copy or astray.

## What was compared

111 runs of 6 to 20 nodes, before and after: 40 of the correct reference node (24 with every fault but `preempt` and `upgrade`), 16
of it through the tap, 46 with one of 23 defects, and 9 with the `discv5` crate. 42 fail, in 37 groups. Log hashes, failures, messages,
groups, shrunk sizes and the counts of exercised rules are all equal, and every rule was exercised.

So are 20 runs of the `discv5` crate with two workers and `preempt`, which had 5,329 stalls and of which 17 fail. Those need both
sides built by the same cargo command: with another selection of packages, the unchanged kit gave other logs under `preempt`.

The machine was overloaded, so times are rough. As means of three, a storm of 200 nodes took 6.21 s before and 6.13 s after, in
200 MB both. Three runs of 50 nodes took 5.39 s and 5.18 s, in at most 62 and 63 MB.

## Differences that the table shows

These are kept as they were. None has been shown to give a wrong answer.

- **Three settling times.** Failed sends reach back by the node's own `settling` for single steps, and by the pair's
  longer one for whole requests. A forgery reaches back by the longest of the run, so in a mixed network a third type of node widens it.
- **Wording** uses the longest too, and any fault of the link. A mixed network's report can thus say "only one datagram
  was lost" of an older fault of another kind.
- **The instant at which a pause ends** counts against upkeep and as holding a node up, but the node is live from that instant.
- **A stall** excuses `delivery-handled/timeout` and `/partial` for any node, `lookup-finds-closest` only if requests are
  not reported, and `recovers/lookup`, `lookup-sound/progress` and `upkeep-runs/saves` never, though they rest on the same tap.
- **Failed sends** excuse `lookup-finds-closest` only if a tapped node does not report its lookups' requests, but those three rules
  for every tapped node. A late challenge looks back by `challenge_lifetime`, and the rest of its rule by `settling`.
- **A forgery** excuses `sessions-sound/kept` by itself. For the other rules on a pair it is one loss.
- **`table-kept/relayed`** is excused only if the reply was inferred from the wire, and `upkeep-runs/pings` is excused
  by a disturbed pair only if requests are not reported. The checks still make those two distinctions themselves.
- **A move** excuses for ever. All else wears off.

One was a false alarm, and is fixed: [XJ1](bugs/XJ1-overlapping-failed-sends.md).
