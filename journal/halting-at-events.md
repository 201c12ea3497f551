# Halting a node where the scenario may act

## The problem

A node's code ran to the end of its turn before the world applied the first effect. A scenario that stopped at an event could cut off or put off the later *effects*, but the later *calls* had had their answers.
Testers found that one call at a time: a full disk and failed sends ([BI4](bugs/BI4-fault-at-an-event.md)), options of TCP ([EN1](bugs/EN1-options-in-the-rest-of-a-turn.md)), a skew and a reset ([FS1](bugs/FS1-rest-of-a-turn-has-run.md)),
the clock after a pause ([BP9](bugs/BP9-pause-at-an-event-stops-the-clock.md)) and the mask of signals ([BV2](bugs/BV2-signal-ignores-the-mask.md)). Each fix added a refusal or a way to rewind, and two of those caused new bugs.

## The options

| Option | Result |
| --- | --- |
| Refuse an action that a later call relied on | Built earlier for four kinds of call. It cannot serve for a pause, since tokio reads the clock at the end of every turn, nor for a reset in a split reply |
| Execute the attempt again, knowing the action | Not built. Each action needs an execution of its own |
| Halt at every effect | Not built. Every send would cost another activation |
| Halt where the present wait could end | Chosen |

Only a wait gives the scenario control in the middle of a turn, and its condition already declares its interests. So `run_for` causes no halt, and a wait for one node's events halts only that node, at its events.

## How it works

The thread suspends itself just after the call, and the activation ends with the turn marked as halted. When the world has applied all the effects so far, it activates the node again, and the new effects are added to the same list.
The halted thread goes first, with the turn's entropy, keys for hash maps, counts of points and planned stalls. So kills, stalls and the search's recorder still see one turn, which had been taken for the obstacle.
`halts::a_halt_changes_nothing_by_itself` compares the hashes of runs with and without halts, under stalls.

A thread halts only where it could have waited anyway, so it holds no lock of the C library. An executable's thread halts before its program runs on, and not inside the adapter.

After a pause the same activation brings the later time. If datagrams or signals wait, no thread runs until they are there, as in any resumed node.

## What it costs

- A wait for a `state` or for packets halts every node often. Four runs of the kit's `network` with 100 `discv5` nodes took 42 and 46 s of processor time with halts, and 46 and 48 s without, on a loaded machine. The two builds differed in other ways too. No heavier case was measured.
- A scenario now sees an event before a panic that follows it in the turn. A crash there first runs the rest of the code, so it hides no panic, unless a fault comes with it ([EA1](bugs/EA1-crash-runs-code-that-never-ran.md)). A node that is paused there and never resumes does not panic, as on Linux.
- Runs that pause a node at an event change, since a sleep that follows the event now begins at the resumption.
- A plain `Node` has no thread to suspend, and keeps the refusals. Its `cx.now()` would have needed one more, for nearly every pause at an event. The real driver now reads its clock once for each input, which makes the simulated answer true.
