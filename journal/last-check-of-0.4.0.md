# The last check of the fleet before 0.4.0

A model that wrote none of the code checked commit `8204571b` from outside, and `e7acc3fb` before it. No saved verdict was lost, doubled or changed.
One promise is broken in a corner (JK1), and two checks of timing failed on a starved machine.

## Method

Unchanged programs ran as separate processes on one busy machine. Every client's calls and answers were recorded, and judged from that record alone.
A power cut shuts down a process's ext4 image without flushing. These are the recordings of `8204571b`. Those of `e7acc3fb` had 85,270 verdicts.

| Recording | Coordinators | Episodes | Verdicts |
| --- | --: | --: | --: |
| General: kills, pauses, cuts, retirement, bad disks, backups and keys | 3 | 21 | 10,610 |
| | 5 | 9 | 6,305 |
| The newer features, under power cuts of coordinators and workers, pauses, cuts, and old or empty disks | 3 | 10 | 5,329 |
| | 5 | 9 | 5,953 |
| `fleet-faults --power-cuts` | 3 | 4 | 6,006 |
| | 5 | 4 | 6,006 |

The general judge caught all 44 lies that could be planted in one of its records. The judge of the newer features caught all ten in each.

## Promises

| Promise | Result |
| --- | --- |
| One seed gives one hash, on any worker and locally | Held, on one processor |
| Every failure replays, as recorded and shrunk | Held |
| A window is checked from its start to its end | Held |
| Each run has one verdict, with its trace, which every later read sees unchanged | Held, through power cuts of the whole fleet too |
| An unfinished run is requeued or inconclusive, and one that was seen to fail never passes | Held |
| Totals, exit statuses, known failures and `junit.xml` fit the verdicts | Held |
| `--key`, `--stop-after`, `cancel`, `delete`, `fetch`, and waiting through outages | Held |
| A majority carries on, also through a follower, and a minority answers nothing | Held, but for one missed deadline below |
| Empty, old and damaged disks are repaired, two empty ones stall, and a silent coordinator is retired | Held |
| Backups are whole and restore, revoked keys stay out, and workers stop cleanly | Held |
| A low or hung disk stops no other coordinator | Held at `e7acc3fb`; not repeated |
| `--for` advances tables in proportion, with no gap and nothing pending | Held |
| `--storage-limit` ends a sweep as `full`, keeps its verdicts, and is never green | Held at 1 MiB; no evidence for the default |
| Keys get equal shares, and every sweep makes progress | Held over 1,200 verdicts, but not over every 8 s |
| Retention keeps open sweeps and those that ended last | Held for `max_ended_sweeps`; no evidence for `keep_days` |
| A build comes back whole after one that shares its chunks is deleted | Held |
| Long runs are audited, on one machine and on several | Held; no evidence of where or when the audits ran |
| Polishing during a sweep gives the files and status that polishing after it does, also after a signal and `wait` | Held for runs that repeat |
| Nothing withdraws a mismatch | **Broken** if only a client's polishing saw it ([JK1](bugs/JK1-early-divergence-forgotten.md)): `sweep` exits 107, and a retry or `wait` exits 0. Ctrl-C no longer drops it |
| The sandbox, memory set aside, the order of runs, upgrades, moved addresses, metrics, speed, and 1,000 machines | No evidence |

## Checks that failed

With four clusters on six cores, five of eight windows of 8 s showed unequal shares or a sweep without progress, two of them at `8204571b`. All four held without that crowding.
The likely cause is that a worker queues 2 s of processor time, which then lasts far longer. Over 1,200 verdicts, a key with one sweep got 50% beside a key with four.
In the same crowding at `e7acc3fb`, a sweep of 30 runs got only four verdicts in its 45 s.

The general judge also flagged documented behaviour: a failure's file records the list of known failures, a counted failure is not shrunk, and unpolished known failures give 106.
It now compares with local runs under the same list, and accepts that 106 from `verdicts` and from a restored cluster's new key. The other judge wrongly expected 0 from a `fetch` of runs without verdicts. Nobody else has checked these corrections.
