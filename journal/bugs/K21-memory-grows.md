# K21. A run's memory grows with its length, by about 25 MiB for each virtual hour of ten reference nodes

Status: open

The workload no longer grows. The decisions and the nonces still do.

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

A profile of page faults over an hour agreed, and found no leak besides. Of about 120 MiB, the tables of shared results had about 45, the declared workload 10 and the decisions 8. By subtraction `nonce-unique` had about 20.

## Fix

In part. The kit now declares its commands 15 virtual minutes at a time, and each series carries its next moment over, so rates are kept. A run of up to 15 minutes has the same log as before; the longest default run has 12.
The fear that replays would take other steps for declared was unfounded, since the stock scenario allows any workload. A failure at the end of 25 minutes replayed, and shrank to one decision.

| Ten reference nodes, seed 0, one run each | Before | After |
| --- | --- | --- |
| An hour with no faults, no sharing and one cheap check | 35 MiB | 24 MiB |
| The defaults, for 1, 2 and 4 hours | 133, 222, 333 MiB | 122, 199, 286 MiB |
| Growth in each of the last two hours | 55 MiB | 44 MiB |

The tables of shared results now grow only while their values are in use, and `nonce-unique` keeps less. With seed 1 and `shape=fixed`, an hour takes 75 MiB in place of 113, and ten hours 290.
That is still 24 MiB an hour. Between one hour and three, a run grew from 73 MiB to 135 with all checks, as much with `nonce-unique` alone, and from 61 to 100 with one cheap check.
So the nonces are only a third of the growth. Of that run's late page faults, the largest group was in recording decisions and the events that release holds.

The rest cannot be removed from a run's memory without a wrong answer:

- **Nonces.** To tell in one pass whether any of *n* random values repeats takes memory in proportion to *n*. Nothing tells the check that a key is retired, and a key that comes back after a restart is the bug that it looks for.
- **Decisions.** They are the artifact of a failure that may come at the last event. They could be made again from the seed, but not for a run that turns out to diverge.

Both could be kept on a disk. That was weighed and not built: an attempt may write no real file, and a full disk would be a new way for it to end.

## Test

`the_commands_of_a_day_are_declared_a_spell_at_a_time_and_keep_their_rate` in `discovery/workload.rs`. Expected to fail: `tests/open-bugs/kit/memory-grows`.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

Memory grows with a run's length, and with crashes under shared records.

- **Class:** No answer
- **Trigger:** Long runs
- **Fix tried, or shown impossible:** Partly
- **Left to try:** Spill decisions; list each boot's clones
- **Evidence:** Read
