# Branching from an event

## The problem

A newcomer could not ask what a run would have done had one datagram been lost or late, nor since when its failure had been inevitable. `--without` only deletes decisions, and tries one schedule.

## The decision

A branch is an attempt with a schedule, a position in its log and a seed. It follows the schedule until the log has that entry, and then a fresh strategy takes over. It records its decisions like any attempt, so one that fails replays with no knowledge of branches.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the schedule cut? | In the simulator, by the log's length | In the runner, by time. A send, its fate and the input before it share an instant, and the odds rise at one of them |
| What is the unit? | One effect, step or action of the scenario. A send keeps its fate | One entry. The odds would then rise at whatever unrelated entry follows an undisturbed send |
| A snapshot at the event? | No: each branch replays the beginning. A shrunk run has a hundred events, so starting it is most of the cost | Forking there. It would pay for long runs, but the seal forks only at an attempt's start. Not tried |
| What is a changed run followed up to? | The chosen event's time | The datagram's send. Fresh faults between the two would blur the comparison |
| A loss that the scenario does not allow | Refused. Some seeds of the stock scenario allow none, and need `--delay` | Forcing it, as the shrinker's controls do. A correct node could fail, and the file would not replay |
| What counts for the odds? | The same check, cause and nodes, at most 2 s later | Any failure. A common defect fails nearly every fresh run, so the plot would be flat |
| Which events are named? | Those whose rise alone is three standard deviations, and the first after which every branch fails | The largest steps. Bisection seeks out noise: with 50 tries, a step of ten is chance |
| Are the odds stored? | No. `view` measures them, for up to 10 s | In the file. Only `shrink` rewrites one, and a run must not pay for 1,000 more attempts |

The first version looked for the branch point only in `World::step`. A scenario's own command finishes its turn by another path, so its sends kept their old fates, and the odds rose one event too early. A test caught that.

We also expected `--drop` at the certain event to leave no failure. For a common defect it does not: fresh faults find the bug again within the 2 s. So the command also tries the change alone.

## Only an observation counts

A tester showed that "avoided" and the odds were read from an attempt's last failure ([NQ1](bugs/NQ1-odds-of-a-later-failure.md), [NQ2](bugs/NQ2-branch-takes-an-earlier-failure-for-avoiding.md)). An attempt that another failure had stopped was taken for one that escaped.

| Option | Why not, or why |
| --- | --- |
| Keep stopping at the first failure, and call that no answer | Honest, but a common defect would leave most branches unanswered |
| Go on to the end, and search the ending's failures | An ending has only the first failure with each signature. In NQ2 the rival is the same check at another node, so the file's own would not be listed |
| **The attempt names the failure that it seeks** | Chosen. The simulator compares each instance, stops at a match, and knows whether the scenario was still running when time was up. `--at` pays one more short attempt for each failing branch, and then agrees with the odds by construction |

A run's later failure can have the check, cause and nodes of an earlier one. Those are told apart by their signatures, as their groups are. Counting instances instead would call the later one avoided whenever only the earlier one was.
A rise is tested on the share of the answers, so an event that only removes a rival is not named. "Certain" still needs every branch.

## A branch's file

It held its whole schedule twice: 5 MB for 120 nodes, and 134 MB, which nothing reads, for a long run. Above 16 KiB it now holds its stem as that was stored, the change, the event and the seed, with a digest. Each generation of branches costs a replay one more execution.
Refusing large files alone would have lost those failures.

## Races of the reference node

Each is the shrunk example of the first failing seed of `network --set nodes=6 --set duration=20s`. Its event was found with seeds 0 to 49, and then tried with others, from 100 on. The counts are of branches with the file's own failure.

| Defect | Certain after | Other seeds from there | With that event removed | The removal alone |
| --- | --- | --: | --: | --- |
| `crossed-handshake-keys` | 16: n4 is asked to ping n3. 0 of 50 before it | 200 of 200 | 0 of 200, with `--drop` | Avoids it |
| `request-id-reused` | 94: a Pong reaches n4's second boot | 100 of 100 | 4 of 100, with `--delay 1s` | Avoids it |
| `duplicate-part-counted` | 43: part 2 arrives again. Its send, 41, took the odds from 3 to 49 | 100 of 100 | 8 of 100, with `--delay 1s` | Avoids it |
| `challenge-overwritten` | 81: a challenge arrives | **98 of 100** | 49 of 100, with `--drop` | Avoids it |

The second and third seeds allow no loss, so their datagrams were delayed past the failure. The last row shows why "certain" comes with its count. For `parallel-openers`, `reply-at-deadline` and `parts-mixed-across-restart` the certain event is a timer, which cannot be removed.

The first three were tried again once only observations counted, with 30 other seeds. They had the same events, 30 of 30 from there, and 0, 2 and 5 with the event removed. Every branch had an answer.

None of the 656 failing branches diverged in the replay that precedes its saving. Every fourth was also given to `seedbed replay`, and all 164 had their hash. Finding the odds took 8 to 20 core-seconds, on a machine with three times as many busy processes as cores.

## The debugger

Several inputs of a node can share an instant, so the breakpoint now gets the event's id too. gdb's breakpoints are kept to a node by a condition that a short Python script adds to each. A hook on `break` would have needed no Python, but would have replaced the user's own condition.
Stepping back, and compiling one package unoptimised, were not attempted.
