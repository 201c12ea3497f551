# When a passing schedule is stale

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

A schedule from other rules is still applied, so it is red if it finds its bug. It can never be a plain pass. The price is a warning
for every regression of an earlier release, until someone keeps a fresh failure.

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
