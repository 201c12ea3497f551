# Choosing the hard defects

## The problem

The first 21 defects came mostly from real implementations' bug reports, and most are easy. In one trial at 50 nodes,
`plain` caught 15 of them in under half a core-second. A search cannot show its worth on those. A search tuned on a known
list also shows little, so the hard defects were written without reading the strategies or running `guided` or `pct` on
the stock scenario with them. Five were published at once. Six were held back until the strategies were frozen.

## Ten core-minutes of `plain` is a lot

It is about 2,000 runs. We read what `plain` does from its logs and reports. Over 2,400 runs it made:

| | Count |
| --- | --- |
| Datagrams | 90 million |
| Handshakes | 7.3 million |
| Crashes | 190,000 |
| Restarts inside a handshake | 37,000 |
| Crossed handshakes | 62,000 |
| Partitions, from the workload | 2,400 |

So a defect must fire in well under one run in 2,000. A loss or a duplicate divides the odds by only 100. A restart, a
wipe, a move or a partition costs almost nothing, since every run has them. One narrow window is not enough either: two
updates fall inside one 5 ms sync in about one run in 30, by our estimate.

What `plain` did not do in the log that we read is pause a node, or hold a datagram past the base latency. That leaves two
ways to be hard: need one of those, or need three coincidences in order. Most of the eleven need a pause or a hold, and
then something else, so that merely having the fault is not enough.

## Method

1. Estimate the odds for each idea, and drop those over 1 in 1,000 a run. About half went this way.
2. Run `plain` for 15 core-seconds on each survivor.
3. Switch all the survivors on together for 2,400 runs. A defect that does not fire barely changes a run, so one sweep
   tests them all. The shrunk story of each failure showed which defect it was.
4. Write a script that forces each. It must fail 100 seeds of 100 with the defect and pass them all without.

## What was kept

With all eleven on, `plain` passed 2,400 runs, which took 12.5 core-minutes. None of the eleven was the cause of a failure
in the sweep before that either. The `dense` figure is one trial at 50 nodes, on `dense` as it then was. We took it only to
see that the set is not all of one difficulty.

| Defect | Held back | `dense`, core-seconds |
| --- | --- | --- |
| `any-sync-publishes` | | over 60 |
| `pong-restores-address` | | 16 |
| `parts-dated-on-arrival` | | 14 |
| `zero-wait-never-ends` | | 2.9 |
| `challenge-keyed-by-time` | | 0.26 |
| `late-timer-waits-again` | yes | over 60 |
| `fetched-record-overwrites` | yes | 14 |
| `request-id-from-clock` | yes | 12 |
| `challenge-keyed-by-id` | yes | 0.15 |
| `challenge-order-lost` | yes | 0.04 |
| `earlier-answer-rewinds-nonce` | yes | 0.04 |

Hard for `plain` does not mean hard. `challenge-order-lost` takes four nodes and three timed steps to script, and `dense`
finds it in its first run.

## What `plain` caught

| Candidate | Caught | What we had missed |
| --- | --- | --- |
| A handshake is checked against the table, which has just evicted the peer | In 6 core-seconds | We put it at one run in 1,000 or rarer |
| A request is dropped at its third challenge | 9 runs in 2,400 | Two crashes of one node within a second are common enough |
| A moved node publishes before its sync | 2 in 2,400 | We put two moves within 5 ms at one run in 7,000 |
| A timer is lost if any challenge comes in an attempt's last millisecond | 2 in 2,400 | A request that takes over a failed opening sends at any point of its attempt |
| Two openers at one instant earn a ban | 1 in 2,400 | A datagram and its copy can arrive at one instant |

The fourth became `zero-wait-never-ends` once it applied only to a session that is being renewed. The others were dropped.

## What the set lacks

- **No defect needs a wipe.** To a peer, a wipe is a restart with a new record. To the node itself, `record-monotonic`
  excuses it.
- **Only one script uses a partition,** and repeated losses would serve it too. Our other ideas for partitions needed
  nothing that the workload's own does not supply.
- **All are caught by checks that no fault excuses.** Larkspur repairs a damaged session with the next challenge, long
  before a failed request would count. A ban is the only lasting damage that we found, and `plain` caught that candidate.
