# When a passing schedule is stale

Most of this was replaced by [rediscovery](rediscovery.md).

## The problem

A failure's schedule that passes on changed code was taken as proof of a fix if every decision found its event. That test misses
two cases.

- The simulator's order of events changed. An old schedule can then match every id and no longer form its race. A schedule with
  no decisions, such as the shrunk one in the `long` sample, matches whatever happens.
- An id names the nth send of a cause, not a kind of datagram. If new code sends a greeting first, a decision to duplicate the question
  duplicates the greeting, and the bug is never reached. The `greeting` test scenario does this.

## Options

| Option | Outcome |
| --- | --- |
| Compare the new log with the failure's | A fix changes the log too, so a difference proves nothing |
| Treat every file of format version 1 as old | `keep` rewrites a file, and a new command writes new files for an old build |
| Record the revision of the simulator's rules with each schedule | Chosen for the first case |
| Compare the datagrams that the decisions name | Chosen for the second |

A schedule from other rules is still applied, so it is red if it finds its bug. At first it could never be a plain pass, and its regression
only warned. [Both have changed](bugs/M6-regression-guards-nothing.md).

The second test compares sender, receiver, kind and part, from the last events that the artifact holds. It costs one more
execution. It cannot judge an original schedule, whose events are not stored, or tell two unlabelled datagrams on one link apart.

## Searching near a schedule

A wait of 3 ms at a tokio node's boot once made 20 of 20 shrunk schedules stale while their bug was still there, and `git bisect run`
blamed a good commit. The wait becomes the cause of everything after it, so ids change, and the node's timers move against the steps.

The search reuses what the shrinker already asks of a build: sketches, which pass a decision to a similar datagram, and new schedules
among few nodes. The artifact's last events stand in for the survey that only the old build could make. Only a failure of the same
group counts. If a scenario's checks may rely on its declared nodes and steps, those are neither left out nor moved.

| Node, with a wait of 3 ms at boot | Shrunk schedules | Fail as stored | Fail after the search | Fail once fixed |
| --- | --- | --- | --- | --- |
| The reference node: 15 defects, 20 nodes | 69 | 48 | 68 | 0 |
| `discv5` 0.12.0: two defects, 10 nodes | 14 | 12 | 14 | 0 |

The reference node was fixed with `--set defect=none`, and the crate by patching a copy. Several schedules may come from one run. The
stages were not measured one by one, and the budgets are first guesses.

The first version tried new schedules only if the stored one was stale. But one schedule in 39 matched every event, passed, and
still had its bug, which new schedules found. So a schedule that fits gets a brief search too. That found this one, and still missed
one of the 69. The price is paid by every fixed regression in every `cargo test`: about a second for the reference node and
five for the crate, on a machine with nearly three times as many busy processes as cores. A stale one of the crate's took 20 s.

A first patch of the crate refused only lower sequence numbers, and the search went on finding the failure. It was right: a record
with an equal number and other content still overwrote the stored one.

`replay --bisect` exists because `--adapt` exits with 106 for a stale schedule and with 100 for any other bug, and `git bisect run`
takes both for a bad commit.

## How often a schedule is stale

A stale regression is red, so this must be rare. These are 30 shrunk schedules: the first two failing seeds of each of the reference node's first 15 defects,
with 12 nodes and 30 s. Each was given to `replay --adapt --shrunk`. The fix is `--set defect=none`.

| Change | With the defect: fail | With the fix: pass | With the fix: stale | With the fix: fail |
| --- | --- | --- | --- | --- |
| None | Not run | 29 | 1 | 0 |
| The node writes one more value at boot | 30 | 29 | 1 | 0 |
| The node draws one more number before each timer's jitter | 30 | 29 | 1 | 0 |
| The upgrade: 30 other schedules, found by 0.2.0 | 30 | 27 | 3 | 0 |

The one stale schedule is of `request-stranded`, where a decision finds no event once the defect is off. No schedule was stale for needing rare random values.
A fixed schedule took 2 s in the median and at most 10 s, on a machine with more than twice as many busy processes as cores. An edit that adds a datagram was not measured here.

Calling every schedule of other rules stale would have made all 30 of the last row red, although all 30 still fail with their defects. Demanding that
the logs agree past the last decision left 13 stale, since a fix often acts before that. Demanding it only up to the fix's first effect, and
from there only that the common events keep their times and order, left 3. That step also began to count a timer as a node's own doing, and the two were not measured apart.

### Again, with the later tries

This is one shrunk schedule of each of the same 15 defects, after the fixes of [TF3](bugs/TF3-decision-far-from-failure.md), [TI3](bugs/TI3-adapt-passes-what-the-seed-decides.md),
[TI4](bugs/TI4-adapt-passes-a-race-that-moved.md) and their kin. The harmless edit has both of the above: one more write at boot, and one more draw before each jitter.

| Change | With the defect: fail | With the fix: pass | With the fix: stale | With the fix: fail | Processor seconds for a fix |
| --- | --- | --- | --- | --- | --- |
| None | Not run | 14 | 1 | 0 | 1.4 to 8.4 |
| The harmless edit | 15 | 14 | 1 | 0 | 1.4 to 8.6 |
| The upgrade: 15 other schedules, found by 0.2.0 | 15 | 13 | 2 | 0 | 21 to 43 for a pass |

The stale one is again `request-stranded`. Of 0.2.0's, `challenge-overwritten` no longer had its events in their order, and three decisions of `reply-at-deadline` found no event. No new kind of staleness came up.
A schedule of 0.2.0 costs so much because it has no measurements, and gets up to 2,000 tries of each of three kinds. The machine had over three times as many busy processes as cores.
That cost stays. The build that could measure is gone, so fewer tries would only let commoner bugs pass. Merging the three kinds into tries under other seeds was considered: it loses the bugs that need a node's value under one shape of the scenario. Keeping the failure again removes the cost.
