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
