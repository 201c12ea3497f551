# What confirming a fix and comparing nights cost

`replay --adapt` and `compare` had no bound, and `compare` tried its examples one by one in silence. All figures here are from a machine with two to six times as many busy processes as cores.

## The limit on time

A watcher prints what the runner is doing every five seconds, and cancels it when `--for` is up. Cancelling is an error on every path, so no shortened search can be taken for a whole one.
The limit is on wall time, since that is what a user waits for. Kept regressions have none, or a slow machine would turn `cargo test` red.

`compare` first tries the groups that may be new, then the examples of old groups, and then those that may be gone. We first gave each new group one of four cores. Two rare ones then ran for
most of five minutes beside two idle cores. Now the groups take turns with all cores.

## A fix of the `discv5` crate

`benches/planted/run --confirm` takes the unchanged crate as the fix of each catch. In the first run, nine of eleven fixes were confirmed, in 9 to 159 core-seconds and 38 in their median.
The other two were called failures, since one of the crate's listed bugs happens under their schedules ([QD2](bugs/QD2-known-failure-fails-a-fix.md)).

| Part | Median, core-seconds |
| --- | --: |
| Near the schedule | 3 |
| Measuring the old build | 3 |
| Fresh runs of the new build | 28 |

So the cost is that of ordinary runs, at 14 µs an event. Three ways to need fewer were looked at, and none was built.

| Idea | Why not |
| --- | --- |
| Only seeds with the failure's shape | Six of 55 rediscoveries had that shape, where chance gives three, and three of the six were of one bug |
| Only runs of the shrunk schedule's nodes | For each core-second they found more in four bugs, about as many in two, and fewer in four |
| Stop at the runs that are due | That would halve the median. But the further runs are the guard against a bug that an edit has made rarer: one that is three times rarer would pass once in 32 times, not in 1,024 |

## Examples that were only counted

`compare` shrank each before trying it. Now it first runs the example's seed on the other build, and is done if that fails at the same moment in the same words. For two nights of 100 runs, between which
an edit had changed the nodes' random draws, that took the comparison from 94 core-seconds to 78.

## Exhaustive tests

Five searches that all failed demanded 15 that pass, in every `cargo test`. Now measuring goes on while every search fails, and after twelve only three must pass. Whatever share *p* of the seeds has the bug,
*p*¹²(1 − *p*)³ is under 1 in 1,800. The price is a bug that an edit confines to half of the seeds: it passes once in eight times, if the searches are too long for the further runs.

**Later.** Three searches let a bug that was left in half of the seeds pass once in eight, so that saving is undone ([AB5](bugs/AB5-three-searches.md)).
