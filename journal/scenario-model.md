# A model of scenarios

## Problem

Three separate looks at scripted scenarios each found kinds of fault that the others had missed. A throwaway model in Python had helped,
but it was a list of spot checks. It allowed a microsecond of slack, accepted two readings where the manual was unclear, and excused
known faults. Once the order of events had a written rule, we wanted a check that fails whenever the simulator departs from it.

## Options

| Option | Verdict |
| --- | --- |
| Check invariants over each log | Not built. It finds only what someone thought of, and says nothing of an entry that is missing |
| A second simulator with equal logs | Not built. It would have to copy the hashes behind ids, latencies and strategies, and so their mistakes |
| Predict each entry, and read from the real run only what the rules leave open | Chosen |

The hard part is what happens without an entry. A datagram that reaches a paused node is logged only when the node resumes, so its arrival
is known only within bounds. The model keeps those bounds, narrows them as the datagrams ahead arrive, and accepts an order of waiting
inputs only if the bounds allow it. The scenario logs a check before each line, which settles which line an entry belongs to.

A fault's length, and whether a restart moves its node, are not in the log until later. So an attempt that returns its log now returns its
schedule too. That also lets the model check that the schedule is complete, and that every decision in it was allowed.

## What it found

The model was written from the manual while the simulator was being rewritten. Its author read the simulator's source only afterwards,
to settle a few disagreements on which the manual was silent, and to fix the last two faults below. These were faults of the simulator, and are fixed:

- A datagram to a tokio node's unbound port was logged as delivered.
- With no latency, a link's first datagram at time zero arrived a nanosecond late.
- An `after` window whose opener was already logged ignored the values at that event.
- A wait on a node that was not declared yet panicked at its deadline, and blamed the scenario.
- A window over `each` passed although a node of the group lay outside the inner scope, if that node was down at the end.
- A window over `delivered!` passed although no node that both `to` and `between` admit had ever booted.

The second run of 100,000 seeds disagreed on four, all through faults of the simulator:

- An `after` window with an opener that was already logged counted a value that a crash (one seed) or a later turn (another) had replaced.
- A send that a wait read after the datagram had arrived named a receiver that was declared in between. The model had been made to
  imitate this, and the imitation was what broke. The entry now reads as it was logged.
- A shrunk schedule excused a window over `each` for a missing value, unless the window was also too short.

The third run, after runs had learnt to go on past a failure, disagreed on one seed. An endless window over `a.and(b)` passed although it
was no longer than the `lasting` rule of `b`, because that rule fired at the very instant at which the run ended. That is fixed too.

The first run of the whole generator found [SL5](bugs/SL5-two-seeds-of-the-model.md). With its fix all 100,000 seeds agree. They had 772,710 runs, 62,301 of them shrunk, with 174 million entries, and took about 35 minutes with 12 jobs on a busy machine.

To see that the model can fail, someone other than its author planted 14 one-line bugs before reading it: in partitions, gates, link order,
pauses, crashes, syncs, deadlines and windows. The default 1,000 seeds caught all 14. The rarest disagreed on 2 seeds and the commonest on 338.

More often the manual was silent. For example, a step declared for the present happens 1 ns later, a shrunk schedule's
constant latency keeps order on every link, and a window over a watch is judged by the watch's own condition.

## What went wrong

- The first run of 100,000 seeds compared 383,311 runs, 41,763 of them shrunk, with 94 million entries. It took 693 s with 12 jobs on a busy
  machine, and disagreed on 15 seeds. The ten that it listed came from four mistakes of the model, in rules that fewer seeds had not reached.
- The first model worked out a datagram's bounds by recursion over those ahead of it. One seed in the first few thousand then never
  finished. It now stores the bounds, and updates them when one changes.
- Reducing disagreements had no limit, and one run of 2,000 seeds took 573 s. Reduction now stops after two seconds.
- A tokio puppet with several syncs under way reported them in an order that only tokio knows. It now keeps to one, so concurrent syncs
  are compared only on native nodes.
