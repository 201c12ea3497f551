# K21. A run's memory grows with its length

Status: open

Found by a developer who reread what the project had admitted.

## How it showed

Ten reference nodes took 40 MiB for 10 virtual minutes, and 122 MiB for 60. At that rate a day is over the default limit.

## Cause

These are single runs of release 0.2.0's reference node: ten nodes, seed 1, `shape=fixed`.

| Settings | Shorter run | Longer run | Growth in an hour |
| --- | --- | --- | --- |
| No faults, no sharing, one cheap check | 17 MiB for 10 min | 37 MiB for 70 min | 20 MiB |
| The same with restarts | 19 MiB for 10 min | 43 MiB for 70 min | 23 MiB, with 4,300 more crashes |
| All faults, sharing, one cheap check | 161 MiB for 2 h | 223 MiB for 4 h | 31 MiB |
| The defaults | 203 MiB for 2 h | 1,290 MiB for 24 h | 49 MiB |

So the first estimate was wrong. The first hours also fill the tables of shared results, which are bounded, and **a whole day passes within the default limit of 2 GiB**. The manual's blame of crashed nodes was wrong too.

By reading, three things grow. The kit declares its whole workload at the start. The run keeps its decisions, since a failure must be replayed. And `nonce-unique` keeps every encryption.

## Fix

None. The last two are needed for a right answer: a nonce that is forgotten can be reused unseen. Declaring the workload bit by bit would save at most two fifths, and would change which steps a replay takes for declared, so it was not tried.

## Test

Expected to fail: `tests/open-bugs/kit/memory-grows`.
