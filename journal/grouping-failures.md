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

**Shedding a coincidence can change the bug.** With `bad-handshake-burns-challenge` and `challenge-overwritten` on, deleting the stale handshake can leave
the same refusal at the same moment, now after a second challenge. We guessed that a sketch had pinned the moment, and allowed the exception only in exact
replays. The schedule still moved, so that change was dropped. A check would have to list every phrase that applies, so that a candidate could not gain one.

## Several defects at once

The full measurement, of 20 choices and 300 runs, has not been made. These are choices among the first 32 defects, with 80 runs of 50 nodes each, from
before runs drew their shape from the seed. The shrinker's replays had 2 s of slack in them, and not today's 10 s.

| Choice | Groups | Defects with a group | Masked | Shrunk to 5 nodes and 12 decisions | Shrunk into another defect |
| --- | --- | --- | --- | --- | --- |
| 1 | 13 | 7 | 1 | 157 of 157 | 0 of 78 |
| 2 | 16 | 8 | 0 | 249 of 249 | 0 of 43 |
| 3 | 8 | 5 | 2 | 173 of 173 | 0 of 53 |

One default sweep of 300 runs was made, with shapes, on the first choice among 42 defects. It had 10 groups, and six of the eight defects had one. Of the other two,
`parts-mixed-across-restart` masks `parts-dated-on-arrival`, and `fetched-record-overwrites` never showed. 616 of its 628 failures shrank to 5 nodes and 12 decisions, and
none of 299 into another defect. It took 510 s of running, and 2,036 s of replaying and shrinking.

An earlier sample, of 18 runs of 16 nodes, had given only 4 to 6 defects a group. We found four reasons for a missing one.

- **It is masked.** `first-part-only` ends a request at its first part, so six other defects have no code left to act in. The list of such pairs comes from reading the node, and two were added after a sweep had missed them.
- **The measurement missed it.** An example often fails with no defect alone, because another defect changes the requests or the random numbers that lead to it.
  The benchmark now finds the defects that it needs together, and credits those that another failure of the group shows alone. This is more lenient than before.
- **It is rare.** In choice 3, `challenge-order-lost` showed only together with other defects. `parts-dated-on-arrival` and `fetched-record-overwrites` failed none of ten small runs even alone.
- **Another bug gets to its signature first.** A run looks only at the first instance of each signature. With `seq-reset-on-restart` on, the first stored record that goes back
  is that bug's damage, and is filed under it. In 36 runs, `pong-restores-address` and `fetched-record-overwrites` got no group.

Bugs still split. `zero-wait-never-ends` has four groups and `record-refresh-bans-peer` five, by the stage of the request, and `challenge-keyed-by-id` has four.

## Variants

This rule was later deleted, since it folded second bugs (AB20, BN5). Every group that can stand alone now leads.

One defect led a report with up to six groups. With `duplicate-part-counted` all were of `reply-whole`, in different circumstances. They shrink free of each other, so they are no followers.
But the sweep has evidence that no single run has: in 80 default runs, the 24 that failed all began with the same group, and the other four groups only ever came after it.

| Fold a group beneath another of its check and site | Why not, or why |
| --- | --- |
| Always | Seven defects refuse a valid handshake, and would read as one |
| If it never came first | Chosen. A second bug comes first in any run that lacks the other. One flag for each group tells, whatever the order of the verdicts |
| The same, if chance does not explain it | One run, or a night in which every run has the common bug, would fold nothing |

The price is that a second bug of the same check is folded while the first is in all of its runs. It stays red and keeps its id, its shrunk example and its command.
Nothing is folded beneath a known failure. This changes how groups are shown, and not how many there are.

In 100 default runs each, as `benches/red-night` prints them. The last three were chosen because they were known to split.

| Defect | Groups | Leading |
| --- | --: | --: |
| `seq-reset-on-restart` | 1 | 1 |
| `duplicate-part-counted` | 5 | 1 |
| `first-part-only` | 5 | 2 |
| `challenge-overwritten` | 9 | 2 |
| `zero-wait-never-ends` | 6 | 5 |
| `challenge-keyed-by-id` | 8 | 6 |
| `record-refresh-bans-peer` | 18 | 9 |

Of the 26 leading examples, 25 have at most 5 nodes and 12 decisions. The target of at most three is still missed where several groups come first or fail other checks.

## Pairs that fail one check

These runs have 20 nodes and last 20 s. A schedule counts if it is a run's first failure, and its original shows exactly one of the two defects.

| Pairs | Runs of each | Shrunk into the other defect |
| --- | --- | --- |
| The first 18 that `--pairs` lists, before runs had shapes | 10 | 0 of 149 |
| 8 among refused handshakes and failed requests | 16 | 1 of 87 |

The one is of the pair above, which had 1 of 14. Many pairs were not run.
