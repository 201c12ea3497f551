# How large an artifact may be

## The problem

An artifact used to hold the whole recorded schedule. `guided` decides something about most datagrams, so that schedule grows
with the run. The 108 failures of `benches/broken-commit --runs 200` (50 to 90 nodes) have 87,000 decisions on average, or 1.8 MB.
A commit that failed 30,000 such runs would have put 54 GB on every coordinator.

At 500 nodes a failure 48 seconds in has 660,000 decisions, or 15.6 MB. By the code, a file of three times that would have been
refused by its worker, three times over, and a failure would have become `inconclusive`. Above 64 MiB, `seedbed run` would have
written a file that `seedbed replay` refused. We did not see either happen: a five-minute run, tried for the purpose, ran out of
its 2 GiB of memory first.

## Options

Means, from `experiments/schedule-encodings`:

| The original schedule as | 108 failures, 50 to 90 nodes | 3 failures, 500 nodes |
| --- | --- | --- |
| postcard, as before | 1,797 KB | 15,549 KB |
| The same after `zstd -19` | 1,233 KB | 9,731 KB |
| Ids, links and fates in columns, each after `zstd -19` | 1,154 KB | 9,104 KB |
| Those columns if ids cost nothing | 704 KB | 5,671 KB |
| **A digest above 16 KiB** (chosen); this is the whole file | 11.7 KB | 16.2 KB |

We expected the ids, which are hashes, to be the obstacle. They are only two fifths of the compressed size: the delays are random
too. No encoding gets near a bound, and the run's seed already is the shortest description of all that randomness.

So a long schedule is treated like the event log: the file holds a hash, and the build regenerates the thing. Before the verdict
is saved, the failure is still replayed from its recorded decisions in a fresh process. 30,000 such failures take 350 MB. The
largest of the 108 files has 66 KB.

The price is one more execution whenever the original is used: one `replay` took 1.5 s in place of 0.8 s. And `replay --adapt`
without `--shrunk` needs the old build as well as the new, since changed code would lead the strategy to other decisions. Short
schedules stay whole, so that a small scenario's artifact can be adapted without its build.

## A shrink that stalls

A shrunk schedule cannot be regenerated from the strategy. Shrinking again would do it, but would tie every file to one release of
the shrinker. One that is still above 256 KiB, some 12,000 decisions, explains no more than the original does, so the original takes
its place and the partial progress is thrown away. None of the 108 came near: the longest has 43 decisions.

A failure's message and the last events can quote values of any size, so they are cut too. A message over 1 MiB was another way
for a failure to become `inconclusive` in a fleet. With [every limit](../docs/internals/formats.md#size) reached in all 30,000 files, they
would take under 14 GB.

## What is not bounded

An attempt holds its decisions in memory until it ends, and they count against its memory limit. A diverged run's entries are
limited in number, not in bytes.
