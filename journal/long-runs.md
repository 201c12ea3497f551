# The memory of a long run

## Problem

`network` with 500 nodes came near the 2 GiB limit at eight minutes, and was far over it at fifteen. We blamed the table of steps,
which never reused a slot. Walking both heaps by size class at the end of seed 1 put it third:

| Holder, in MiB | 2 minutes | 8 | 15 | Why it grew |
| --- | --- | --- | --- | --- |
| Nodes, nearly all of them crashed lives | 196 | 669 | 1,188 | A crash runs no `Drop` code, so 64,000 lives stay |
| Applied decisions | 154 | 616 | 1,127 | 10.5 million of 112 bytes, and more for their lists |
| Steps | 64 | 256 | 256 | 2 million slots, of which 31,000 were in use at the end |
| The bouts of `guided` | 14 | 28 | 56 | None was forgotten |
| The rest of the simulator's | 103 | 218 | 352 | Prompts' requests, the sides of cuts, `nonce-unique` |

## Decision

- **Decisions are kept in their postcard encoding,** and decoded only for a failure or a survey. A hold learns later which event
  released it. That is appended as a note, and applied when decoding, so nothing is ever rewritten.
- **Steps are boxed in a map, by a number that only rises.** Reusing slots would have changed hashes, because the number orders
  steps that share a time and an id. Steps are no longer fetched ahead, which costs `storm` about 40 ms by `perf`.
- **Bouts are dropped** from the front of a queue as they end.

Peak resident MiB, for seeds 0 and 1. The log hashes are the same.

| Duration | Before | After |
| --- | --- | --- |
| 2 minutes | 499, 504 | 350, 359 |
| 8 | 1,645, 1,671 | 1,036, 1,053 |
| 15 | 2,981, 2,972, with a higher limit | 1,848, 1,843 |

`echo` took 0.79 s before and after. `storm` went from 244 to 229 MiB. Its time is within the noise, and may be slightly worse: medians of
9.91 and 10.14 s in four rounds, 9.62 and 9.79 in twelve, and 10.80 and 10.44 in three under `perf`, each with a range of 0.6 s or more.

## What is left

**Crashed lives** are now two thirds of a long pass. Dropping them would run code that a static can observe. Freeing them without
that needs a heap for each life, which `Private` has, at a price in speed.

**A failure** gains little, because its replay holds the schedule three times: as the attempt, as a map of fates, and decoded for the
ending. Only the map shrank, by no longer making room for four fates where there is one. With `defect=pong-wrong-seq`, which fails in
the calm tail, seed 1 gives:

| Duration | Before | After | With the default limit |
| --- | --- | --- | --- |
| 4 minutes | 1,701 MiB | 1,559 | Was `inconclusive`, now `fail` |
| 5 | | | Still `inconclusive` |
| 8 | 3,341 | 3,050 | |

The cure is a `Schedule` that stays encoded, which would touch the whole shrinker.
