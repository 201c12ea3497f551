# One executor

## The problem

Six pools executed attempts side by side: a plan's runs, polishing, a search's batches, the trials of a fix, tuning, and `compare`. Each counted cores in its own way.
A plan divided them once, at its start, so the last search of a hundred had one core while 31 idled. `compare` divided them by hand, and tried new groups one at a time.
Shrinking, twin runs, audits and runs on several cores would each have added a pool. An attempt also left its output, its failures and the reason why it had not finished in fields of
`Runner`, where the next attempt overwrote them, so no result could pass between threads as it was.

## Options

None of the losing ones was built. They were rejected on paper.

| Option | Why not |
| --- | --- |
| `rayon` | Jobs block on a subprocess for seconds, keep a started build between jobs, and are cancelled by killing it. A waiting thread of rayon's steals other jobs, so one run would start inside another. It has no priorities |
| A permit for each attempt | It is the simplest, and cannot deadlock. But it bounds attempts and not started builds: 32 searches would each start 32 |
| A permit for each job | A job that starts more work must give its permit back and get it again, so every runner has to know whether it holds one |
| **The caller lends its core, and borrows the rest** | Chosen. Nothing waits for a core, nested work needs no bookkeeping, and a run on several cores is one more borrower |

Workers draw their next job themselves, under a lock. Handing jobs out from the collecting thread would have idled them whenever it saves a file.

Three things were not obvious:

- **A search keeps its claim between batches.** Otherwise spare cores go round among the searches, and each ends up with a started build for every core.
- **A runner outlives the thread that started it.** The sandbox has a build killed when its parent thread ends, so every wrapped build now gets a parent thread of its own.
- **`--wall-limit` divided a search's processor time by its cores.** So the same search was complete alone and inconclusive among others. It now counts all of it, as a worker always did.

## What it cost

The change deleted 506 lines and added 884, tests apart. The executor has 483 of those. The review had guessed that 250 would go in all: the pools were small, and the budget, the priorities and
results that are told during a job are new.

567 fresh runs were executed by the command before and after, on the same builds: the reference node with and without a defect, the `discv5` crate, a canary, a planted race and seven searches. 230 fail.
Every hash, file checksum and search summary is the same, on 2, 6 and 16 cores. `benches/same-endings` was not the tool for this, since it compares builds by single attempts, and no build changed.

| On a machine under a load of 55 to 200, alternately | Before | After |
| --- | --- | --- |
| Those runs on 6 cores, in core-seconds | 108, 101 | 102, 109 |
| 1,500 runs of 3 ms on one core, in seconds | 4.5, 4.0 | 4.2, 4.6 |
| 9,000 of them on 6 cores | 3.9, 5.7 | 3.9, 6.9 |
| Three small searches on 8 cores | 0.54, 0.55 | 0.68, 0.71 |

Only the last difference is beyond the noise. Those searches now start the build on all eight cores, and probably end before that pays.
