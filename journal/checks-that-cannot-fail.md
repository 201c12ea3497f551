# Checks that cannot fail

## The problem

Reading scenarios as a newcomer would write them turned up checks that passed whatever the nodes did: a ten-second window around
`lasting(secs(10))`, `each` over nodes that never published, an empty scope, a scenario with no node, and a monitor's deadline that
fell after the scenario's last line. Looking for more of the kind added `caught(0)`, `holds_from` nobody, a scope whose nodes never
boot, a group with one member that can never be counted, and `from`, `to` or `between` given twice, where the second replaced the first.

## One question for every condition

A condition now answers `flaw`: why its result says nothing about the nodes. Wrappers such as `and`, `each` and a watch pass the
question on, so a mistake cannot hide inside one.

| Choice | Alternative | Why |
| --- | --- | --- |
| A scope fails if none of its nodes *ever* booted | If none was up during the window | A fault may keep a node down for a whole window, and correct code would then fail on some seeds |
| A run fails if it has no node *and* no check | If it has no explicit check | A node's own assertions are checks, and many scenarios rely on nothing else |
| A schedule that leaves nodes out is excused for empty groups | The same rule for every run | Shrinking empties groups, and a kept regression would then fail on fixed code |
| An emptied `each` makes its window hold | It holds at once, as in a wait | `never(group.each(…))` would shrink to no nodes and still "fail" |

## Alarms at the end

Failing every run that ends with an alarm pending would blame a node that had answered. Running until no alarm is left never ends
for a monitor that ticks. So the alarms that are pending at the return prolong the run, and later ones do not. The edges of windows
became alarms of the same table, which replaced the separate list of open windows.

## `sometimes`

A `sometimes` that no run reached was unknown to every run. A macro that registers itself through the linker cannot tell which
scenarios call the function that holds it. So the test attribute reads the literal names in the scenario's own body, which mends
existing scenarios without an edit, and takes the others from `sometimes = [...]`. Each run starts with those names unmet, so no format changed.

## Variables in patterns

`packet!(Part { part, .. })` binds `part`, and matched every part. The macros now deny `unused_variables` around the match. That
needs no parser of ours, and the compiler already knows a constant from a new variable, which a macro cannot.

## Values read as another type

Postcard's bytes do not describe themselves: 17 as a `usize` read as -9 in an `i32`. Comparing `type_name`s would refuse `&str` read
as `String`, and accept two versions of a struct with one name and different fields. A self-describing encoding would change the bytes
that monitors and logs show. So a value carries a digest of the calls that it makes to serde. The reader serializes what it decoded, and
compares. `u32` and `u64` share an encoding, but are refused all the same: one rule is easier to remember than postcard's details.

## The cost of conditions

Every event was shown to every window, and a condition on values scanned every node each time. Monitors now state their interests,
and an index finds those that an event touches. A `lasting` rule keeps its nodes ordered by due time. These are processor seconds for
single runs of 20 virtual seconds, on a heavily loaded machine. Each node sends ten datagrams a second.

| Scenario | Nodes | With the rule | With one plain `always`, or no check |
| --- | --- | --- | --- |
| `each` with `lasting` | 500 | 0.19 | 0.13 |
| `each` with `lasting` | 5,000 | 3.5 | 3.1 |
| A window on the events of each node | 5,000 | 4.9 | 3.6 |
| A window on the value of each node | 5,000 | 6.0 | 3.6 |

Before, the first row took 27 times as long with the rule, and the second did not finish. A watch on each of 5,000 nodes, measured
before watches stated their interests, was stopped after 270 s. A new window still reads every event since the previous wait, so
starting n nodes and then opening n windows costs n² reads once.
