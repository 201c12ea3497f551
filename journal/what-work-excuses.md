# What work on a slow processor excuses

## The problem

Monitors see work as a pause or a stall, and the kit excused it as one. A node that took 1 µs for each datagram owed no answer (DH1), and no request to it had to succeed (DA7).

## The decision

Work is told apart by `Seen::work`, and does three things.

| Work | Effect |
| --- | --- |
| Any | Stops the node's deadlines. It drops no debt, since it loses nothing. A timer may overtake a reply only if no free time has passed since that arrived |
| Much | Disturbs the node's pairs as a pause does |
| A thread's | Still counts as a stall where a rule needs the order of inputs |

The options for "much" were weighed by reasoning, and only the last was built.

| Option | Why not |
| --- | --- |
| No work disturbs | A request can time out while it waits for a node that is correct and overloaded |
| A datagram whose wait makes it slower than its link | That is known only once it is read, which may be after its request has failed |
| One long spell of work | Many short ones add up within a request |
| A leaky bucket: 2% of the time, and 2% of the shortest timeout at once | Chosen. Light work takes under 4% of any timeout at each end, where the default latencies leave half of it free |

## Evidence

No correct node failed in 1,200 fresh runs of the reference node, and 600 of the repaired `discv5` crate, with 2 to 16 nodes and the fault `slow_processor`. Half of each had only that fault and prompts.
How many judgments heavy work still excuses in a night was not counted.
