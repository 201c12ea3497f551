# The last check of the fleet before 0.6.0

A model that wrote none of the code checked commit `12a9a67c` from outside. No saved verdict was lost, doubled or changed, and it found no fault in the product.
One of its own limits on time was missed, on starved cores. [A shorter repeat](#the-repeat) covered `c99a2d4c`. Later commits were not checked.

## Method

Unchanged programs ran as separate processes on eight cores of a busy machine, mostly two recordings at a time, which left those cores 3% idle. Every client's calls and answers were recorded, and judged from that record alone.
The recorder and judge are the outside audit of 0.5.0, with [this patch](outside-audit-for-0.6.0.patch). One worker after another fails beside the episodes. A power cut shuts down a process's ext4 image without flushing.
Each recording had a fresh seed. The self-test tells lies in copies of a record, and the judge must catch each that has a place there.

| Recording | Coordinators | Seed | Episodes | Verdicts | Lies caught |
| --- | --: | --: | --: | --: | --: |
| General: kills, pauses, cuts, bad disks, backups, keys, draining and eviction | 3 | 495278 | 22 | 22,859 | 73 of 73 |
| | 5 | 818608 | 21 | 24,738 | 71 of 71 |
| With `--disks`: also power cuts and full disks | 3 | 150245 | 31 | 31,429 | 72 of 73 |
| | 5 | 407019 | 23 | 26,213 | 70 of 70 |
| Shards, `--against`, `fails` and the queue, with a judge of their own | 5 | 378597 | 32 | 10,738 | 9 of 9 |

Eight minutes reach only two thirds of the episodes, so those with `--disks` were given most of the rest, and left some promises untried. Together they played every episode with three coordinators, and all but `low-disks` and `retire-dead` with five.
The lie that was missed changed a listed failure's checksum, and had picked a run that no other sweep with a list had. Aimed at one that has such a peer, it is caught in all four records.

The first four recordings that ended were red under the judge as it stood. The results below are from the same records, after [the corrections](#corrections-to-the-judge).

## Promises

Numbers are those of the audit. Those from 301 are new.

| Promise | Result |
| --- | --- |
| One seed gives one hash and one file, on any worker and locally (1, 29, 65) | Held, on one processor |
| Every failure replays, as recorded and shrunk, and none is only counted (2, 34, 210) | Held |
| A window is checked from its start to its end (3) | Held |
| Each run has one verdict, with its trace, which every later read sees unchanged (4, 5, 7, 15, 16) | Held, through power cuts of all coordinators too |
| An unfinished run is requeued or inconclusive, a lost machine spoils none, and one that was seen to fail never passes (6, 28, 35) | Held |
| Totals, percentiles, exit statuses, known failures and `junit.xml` fit the verdicts (17, 18, 30, 32, 33) | Held |
| An interruption hides no failure, and no client hangs or panics (18, 24, 25) | Held. The general recording of three had no evidence for 24 |
| `--key`, `--stop-after`, `--for`, `--storage-limit`, `cancel`, `delete`, and waiting through outages (19 to 23, 31, 212 to 217, 243) | Held |
| Audits run, and no mismatch is made up or withdrawn (26, 27) | Held |
| A majority carries on, also through a follower, and a minority answers nothing (36 to 38) | Held |
| The cluster recovers by itself (39) | Held after every episode. **Broken** once as to time: [a red night](#the-missed-limit) took 185 s of its 180 |
| Empty, old, damaged and full disks are survived, and two empty ones stall (40, 41, 49, 189, 194) | Held |
| Three retire a silent coordinator. Five retire nobody, and restart in turn beside it (42) | Held |
| Backups are whole and restore, revoked keys stay out, and workers stop cleanly (43 to 48) | Held |
| Two lost coordinators of five are replaced at once, and then serve with one other (301) | Held |
| An evicted machine stops its run and gets no other, through restarts of every process (302) | Held |
| A run on several cores has the hash and file of one core (303) | Held in 11 runs of one passing seed, on two cores. A shard was killed, stopped, stalled or sent SIGTERM, its attempt was killed, its worker was killed, frozen, drained or evicted, or the leader died with it |
| `--against` and `tolerance` give the changes and the status that `run` gives, and a change replays (304) | Held |
| A table with `fails` is green only if it did, and excuses no other (305) | Held |
| The queue of known failures changes no verdict, and nothing is green while it has work (306) | Held |
| A failure that is told before its verdict is true, and each new one is told (307) | Held |
| A provisional report is never green (308) | Held, but only 2 of 13 killed clients had written one |
| `--seed-offset` moves every seed, and a used key refuses another offset (20, 309) | Held |
| A red night downloads 64 files of a group, and `fetch` gives the others (33) | Held for over 3,700 files that were left. No evidence for the bound of 256 MiB |
| A draining worker's run starts elsewhere at once (310) | Held in its one trial |
| A failing run on several cores, copies for slow machines, equal shares, kept regressions, accepted changes, the room for a sweep, retention, metrics and alerts | No evidence |
| The sandbox, upgrades, old formats, moved addresses, distant coordinators, other processors, speed and 1,000 machines | No evidence |
| What the brief and the manual promise of the simulator, the kits and `branch` | No evidence beyond the first three rows |

## The repeat

Another model repeated the two general recordings once, side by side on six cores of the busy machine, with fresh seeds and the same judge and limits. The command and all builds were of `c99a2d4c`.
Episodes started for 4.5 minutes in place of eight. There was no self-test, no `--disks`, and no recording of shards and twins.

| Coordinators | Seed | Episodes | Verdicts | Held | Broken | No evidence |
| --: | --: | --: | --: | --: | --: | --- |
| 3 | 246242 | 8 | 13,979 | 48 | 0 | 24, 38, 40, 41, 302 |
| 5 | 71407 | 10 | 16,804 | 46 | 0 | 24, 35, 37, 38, 41, 47, 301, 302 |

So neither tried an interrupted follower, callers through a follower, two empty disks, replacing two of five, or eviction. Both ended with 106 for what they had not tried.

## The missed limit

The new episode `red-night` gives two sweeps, each with 160 failures and 300 passes, 180 s after two failovers. One needed 185 s, and ended with the right verdicts.
It had verdicts in 18 of its 20 spans of 10 s. It shared three slots with about ten sweeps, one worker was usually down, and passes took 4.8 times their processor time. Earlier in that recording they took 1.6 times, and the whole episode 29 s.
No document promises that time. The limit stays as it is. A control played only that episode, with the same seed and no other recording beside it. Its three red nights needed 22, 65 and 65 s. It does not undo the miss.

## The earlier, partial run

| Breach | Cause |
| --- | --- |
| A sweep of 34 small runs took ten minutes (25) | Starvation. The whole fleet's verdicts had 4 to 12 s of processor time a minute, for up to 19 open sweeps. That sweep needed 10 s with its shrinking, so it had no less than its share |
| 21, 25, 36, 39 and 45 | Each is a wait that ran out, or a sweep that was still open after one. None recurred with the same limits |
| 19 | The harness: two canaries had moved to other test targets |
| 42 | The harness: five retire nobody |
| 209, on `audit_cpu_s` | The judge. A cancelled sweep's audit was under way, and added 4 ms after one follower had ended. A result within 0.2 s is still sent, as documented |
| A coordinator died of SIGHUP | **Not traced to its sender.** The recorder had stopped it, and it logged nothing from then on. The fleet's code has no SIGHUP, and no other process died of one. It did not recur. Like any signal that it does not handle, that one costs a restart |

## The patch's first changes, read a second time

| Change | Verdict |
| --- | --- |
| 1. The probe derives `PartialEq` | Justified by the changelog |
| 2. A failed run's file may be missing (33) | Justified, but **weaker than need be**. It let a verdict name a file that is not there, and one example excuse the rest. Now the verdict must name none, and the group must have its 64. No table had that many failures, so one was added. A deleted sweep still needs no `fetch` |
| 3. No failure is only counted (210) | Stricter. But it silently left **four lies** with no place, since they looked for counted failures. They now take listed ones. The allowance for counted failures is gone |
| 4. An interrupted follower gives 100 or 107 (18, 24, 209) | Justified by the changelog, and exact. One that ends red just as its signal comes is not judged as a whole read, which the sweep's last read makes up for |
| 5. `packets` and `bytes` are measured (30) | Justified, and stricter |
| 6. The builds `threads` and `machines` | Right. Every recording used them |
| 7. Five leave out the `retire-` episodes | **Weaker.** Restarts beside a dead, paused or cut off coordinator are still promised. The episodes are back, with no wait, and every status must show nobody retired |
| 8. The lie for 35 takes a failed run | Right |

## Corrections to the judge

| Expectation | Now | Why |
| --- | --- | --- |
| Two executions of a run agree in `counted_memory_bytes` (1, 65, 303) | It is a cost, like `memory_bytes` | The field is new, and was the only one that differed. It does so in `run` too, and with shards |
| Only a verdict makes a sweep exit 100 (18) | So does a `failure` line that is not listed, or a `failing` run with no list. Both must be true of the run (307) | The changelog's step for a cancelled sweep |
| Followers all end alike (209) | A cancelled sweep with a list may give 100 to one that saw a failure's group, and 106 to later ones. `audit_cpu_s` may grow while audits are pending | Only the leader's memory has that group, as `internals/verdicts.md` says. Neither is green |

Four new lies show that these still catch a hidden or invented failure, and a finished sweep whose cost changes.

Another model read them against the manual.

| Correction | Verdict |
| --- | --- |
| `counted_memory_bytes` | **Not justified. It hid a small fault.** `internals/simulator.md` says that the limit counts bytes allocated, so that the outcome is the same on every machine. One run with one limit passes or is inconclusive, by what ran before it ([NR1](bugs/NR1-first-attempt-counts-more-memory.md)). The judge still leaves the field out |
| Status 100 before a verdict | Justified by the changelog and `internals/formats.md`. It is as exact as before, and 307 is new |
| Followers | **Weaker, and justified in part.** `internals/sweeps.md` covers the audit's cost, though the judge would let it fall too. `internals/verdicts.md` says that a lost failure is learned from its verdict, which a cancelled run never gets, so no page tells users that 100 can become 106. The judge takes the two in either order. Neither is green, and rule 18 still checks each status |

## Leads

- A cancelled sweep with a list forgets that a failure was new, so a retried job can turn from 100 to 106.
