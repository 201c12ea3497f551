# Which passes are repeated

## The problem

Processor time chose two things: whether a pass was repeated at all, and whether its repeat had sharing off. So the machine's speed
could decide a verdict ([DB7](bugs/DB7-speed-decides-whether-sharing-is-tested.md), [DC3](bugs/DC3-speed-decides-which-passes-repeat.md)).
We knew because CI failed only when it was idle.

## The options

| Option | Why, or why not |
| --- | --- |
| Sum the events of earlier runs, in the plan's order | Each run would wait for all before it, or be kept until they end. One slow seed would hold back every verdict |
| Sum them in the order of arrival | `--jobs` and the machine would still decide |
| **Multiply a run's own events by its number** | Chosen. It needs no shared state, and is that sum where runs are alike. Where they are not, the repeats cost at most the budget times the logarithm of their count |
| A smaller budget for builds that share results, whose events are dearer | A second rule, and a guess about cost. Not built |

## The numbers

- **100,000 events stand for the former 0.5 s.** Eight small runs of the reference node had 17,300 datagrams and took 0.64 s on a busy machine. At about five events a datagram, 0.5 s is 70,000 events.
- **150,000 events stand for the former 0.3 s,** in which that node makes about 70,000 on a busy machine and twice that on an idle one. So no run of it loses a repeat that it usually had.
- **A search** repeats the same attempts as before, and turns sharing off for one in 100 and at the powers of two. Without sharing an attempt can take a hundred times as long, so that about doubles a search at worst, as the clock did.

## The price

A node whose events are dearer, such as the `discv5` crate, now has more repeats than it had: the same number of events, and so more seconds. Runs of 50,000 to 150,000 events that were slow
are now repeated without sharing, which can take ten times as long as the run. Neither cost has been measured on a quiet machine.
A plain node that makes a million events a second loses repeats between 100,000 and 500,000 events.
