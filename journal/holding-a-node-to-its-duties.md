# Holding a node to what the harness did to it

## The problem

The stock checks compared a node only with what it reported. A node that reported nothing was therefore never wrong: the reference
node passed 200 of 200 runs when it never started, when it never came back from a restart, and when it ignored requests. A `discv5`
whose lookups never end passed too, because its profile gives a lookup 70 s and a run lasted 60. And three of the four rules of
`recovers` could not run on that crate at all, while one judged request made the whole check count as exercised.

## Duties

The harness knows when it booted a node and what it commanded. Each of those now opens a *duty* with a deadline from the profile, as
a request already did. One small type holds the duties of all four checks that have deadlines.

| Option | Why it was or was not chosen |
| --- | --- |
| One alarm for each node, set for whatever falls due first (the old design) | An alarm that is set after the scenario returns does not prolong the run. A node's alarm was nearly always for a request, so a hanging lookup behind it was never judged |
| Run every scenario for the longest deadline more | 70 idle seconds for every run of the real crate, and its nodes are not idle |
| One alarm for each duty, cancelled when the duty is done | Chosen. The run ends as soon as nothing that was open at the return is still open, and scripts get this as well as the stock scenario |

An update is judged weakly: any later `Published` settles it, since one record may stand for several updates. The record's content is
not compared with the payload.

## Claims

Each check is split into rules, and the stock scenario turns every rule that a profile claims into a `sometimes`. The first design
stopped there, and had a flaw: the calm tail begins 4.5 s after the last fault for the reference node, so no run under 15 s could
exercise a calm rule, and a correct node would have been red for a reason that the user could do nothing about but guess.

| Option | Why it was or was not chosen |
| --- | --- |
| Do not demand a rule that the duration rules out | That is the silent pass again |
| Keep the whole workload going for five seconds of calm | It doubles a five-second storm, and so changes what `duration` means |
| Probe four nodes when the calm begins, and run until they are done | Chosen. It costs four lookups |

`Learn` needed its own probe. Only `guided` invents that command, and in a settled network there is either no record that a node
lacks or no room in the bucket. One node is now told to learn a record a millisecond after its first boot.

## What the specification allows

A cap on parts excuses a request only if its peer sent a reply with more parts than the cap while it was open. A node that caps at
three and also drops the second of two parts is still caught. An overtaken handshake is detected from the labels, and excuses only
that pair. The other way, treating all reordering as a disturbance for such a node, would have left little to judge, since `reorder`
is allowed in the whole first part of a run.
