# S5. Long outages fail correct code that never asked for them

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

Two correct nodes evict each other after 10 s of silence, and only `pause` was allowed. With default settings, a monitor that forbade evictions failed
51 of 200 seeds, and three kinds of window failed 16 to 31. All passed after `set_longest_fault(secs(2))`.

## Cause

`guided` made outages of up to two minutes in any scenario that had not stated its longest fault, and the simulator guessed which checks they might
reach. It looked only at those that were pending. But an outage has effects after it has ended, and a monitor need set no alarm. The time that was
granted for recovery then broke deadlines too: see [K8](K8-deadline-stretched.md).

## Fix

No fault outlasts the longest fault. `guided` makes long outages only if the scenario raises that above 2 s, and they then fall inside any check. The
rules that barred and shortened them are gone, from the simulator and from its model. `experiments/long-outages-by-default` points at them.

The cost is that the default no longer finds bugs which need a long outage. This is foca 0.11.0's bug 25, with two nodes and 60 s of faults:

| Longest fault | 0.2.0 | Now |
| --- | --- | --- |
| The default | 167 of 1,974 runs | 1 of 2,000 |
| 20 s | Not measured; 7 of 100 with 0.1.0 | 186 of 1,554 |

The first figure is from [the earlier entry](../long-outages-and-raced-commands.md). The run at 20 s was stopped after 400 s, and the fixed release of
foca was not run again.

## Test

`races::no_outage_is_long_unless_the_scenario_asks` in `seedbed-sim`, and its neighbour for a scenario that does ask. They replace two tests of the
old rules.
