# Grouping failures

## The problem

Failures were grouped by check and cause. With each of the reference node's defects on alone, seven refused a valid handshake, and six
failed an undisturbed request, each lot with one cause. A known bug thus hid any new one in its group, and the shrinker was free to move from one to another.

## Candidates

Each defect ran alone for 20 s on one core of a busy machine, at 12 to 24 nodes. We took up to 20 shrunk failures of each: 315 failures of 31
defects. The shrinker preserved only check, cause and line.
Every candidate adds something to the check and cause. "Unshared" is the share of a defect's failures that lie in groups with no other defect,
averaged over the defects. The two figures in a cell are for the defects at even and at odd places in the list.

| What is added | Groups | Groups for each defect | Unshared |
| --- | --- | --- | --- |
| Nothing | 13 | 1.2, 1.1 | 7%, 19% |
| The kind of the last input | 18 | 1.2, 1.2 | 13%, 44% |
| One class of fault in the shrunk schedule: restart, duplicate, pause, other or none | 32 | 2.0, 1.8 | 19%, 28% |
| Every kind of fault in it | 79 | 3.1, 3.5 | 41%, 51% |
| Every kind of fault, with the kinds of packet that it hit | 107 | 3.7, 4.2 | 59%, 66% |
| The last input and every kind of fault | 82 | 3.1, 3.6 | 41%, 67% |
| **One phrase from the check, about the thing that went wrong** | 33 | 1.3, 1.1 | 83%, 68% |
| The phrase and the class of fault | 55 | 2.1, 1.8 | 90%, 75% |
| The phrase and every kind of fault | 100 | 3.2, 3.5 | 98%, 89% |

**Neither half is a held-out set.** The phrases were written after reading all 32 defects, and reordered after seeing both halves, so
they will do worse on other bugs. Overdue requests had no phrase yet in this sample. The `discv5` crate was not scored.

## The choice

We expected the shrunk schedule's faults to be the best sign of a bug. They split it into three or four groups and still left half its
failures shared. So the stock checks use the phrase alone, and give only the first that applies, which bounds the number of groups.

A scenario's own check has no phrase. It gets the last input, which split nothing, and whether it needs a restart or a duplicate. That
second part is a judgement and was not measured on such scenarios: a bug that is split costs one more line in a list, and a merged one is hidden.

## What failed

**Preserving the phrase also preserved coincidences.** In a busy run, a reply that is cut short may happen to have a duplicated part. In a
test of three runs for each defect, `part-cap-too-low` and `moved-peer-ignored` each had a run with another defect's phrase, which free shrinking
had removed in the sample above. The shrinker now accepts another phrase if the same nodes fail at the same moment.

**A consequence looked like a cause.** A node that forgets a challenge sends another, so "after a second challenge" also took 2 of 15 failures of
`bad-handshake-burns-challenge` and 1 of 2 of `challenge-keyed-by-time`. It is now tried after their phrases.

**The two timer defects are not told apart.** `late-timer-waits-again` and `zero-wait-never-ends` can both have a pause and a handshake. Each has
been seen with "after its node was paused" and with "after a handshake was sent".

## Several defects at once

This is a small sample of `benches/groups`: its first three choices of eight defects, with 18 runs of 16 nodes each. The full measurement, of 20
choices and 300 runs of 50 nodes, has not been made.

| Choice | Groups | Defects with a group whose example shows them | Shrunk to 5 nodes and 12 decisions | Shrunk into another defect |
| --- | --- | --- | --- | --- |
| 0 | 6 | 4 | 42 of 43 | 0 of 17 |
| 1 | 10 | 6 | 45 of 45 | 0 of 16 |
| 2 | 14 | 6 | 72 of 72 | 0 of 7 |

Of the eight defects without a group, three never showed, and `first-part-only` leaves `duplicate-part-counted` no run to act in. The other four
were shown by some members of a group, but not by its smallest example. The examples of 9 of the 30 groups failed with no defect alone.
We have not found out why. Switching a defect off can change the random numbers that a node draws, which may be enough.

`zero-wait-never-ends` split into four groups, by the stage of its request, and `record-refresh-bans-peer` into at least three.
