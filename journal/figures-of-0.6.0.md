# The figures of 0.6.0, beside 0.5.0 and the goals

A planted regression is caught about six times as soon as in 0.5.0 (19ca0433), and the reference storm is under a minute on four cores. A stock run costs about what it did, and a first compilation costs more.
**Most goals for speed and for shrinking are missed.**

## The method

Each benchmark had a 32-core AMD EPYC virtual machine that ran nothing else, on a shared host. The commits ran in turn, three times each, and a round's fresh seeds were the same for both. Rows ran side by side.

| Commit | What it gave | First seeds |
| --- | --- | --- |
| 47aacf13 | [An earlier measurement](#an-earlier-measurement) | 73101000, 73200001 |
| 12a9a67c | Catching regressions, the cost of shrinking, and confirming fixes | 79101000 |
| fcc457f0 | The hundredth, tuned builds, two defects, most features, and the fleet | 79201000 |
| 9b166dec | Single runs, storms, slow machines, branches and compiling | 79301000 |

Later commits were not timed, except that ebc19bd4 gave the manual's figures for compiling. Twin runs and the small kit both changed after fcc457f0.

**The single runs' comparison favours 0.6.0.** Each had a core of its own, but 0.5.0's turns also had an audited storm and two rows of features, on twelve more cores. madsim's datagram echo counts from those turns too.
The TCP echo of madsim, which ran in both, took 4.2 and 4.4 s, so the bias may be small.

A storm is one attempt by `benches/catch`'s `attempt`, edited to print the conclusion and to allow 900 s. Every run of the reference node and every echo passed, no audit differed, and no storm fell back to one core.
The crate's storms and most of its `network` runs failed in both commits, [as is expected](../docs/findings.md). Their checks were not printed.

## The goals for speed

| What | 0.5.0 | 0.6.0 | Ratio | Goal | |
| --- | --: | --: | --: | --- | --- |
| The reference storm on four cores, seconds | 109.7, 114.5, 108.2 | 53.8, 47.4, 53.1 | 2.1 times | 3 times, about 32 s | Missed |
| The same, tuned | 92.1, 89.4, 89.5 | 35.4, 35.9, 49.1 | 2.5 | The same | Missed |
| On one core | 109.7, 114.5, 108.2 | 79.1, 92.1, 80.8 | 1.36 | | |
| The same, tuned | 92.1, 89.4, 89.5 | 69.0, 80.9, 69.4 | 1.29 | 1.4 | Missed |
| The crate's storm on eight cores | 544.5, 554.1, 557.0, from the earlier measurement | 92.0, 87.8, 99.1 | 6.0 | 10, under 60 s | Missed |
| A storm and its audit, to the report | 14 minutes, by estimate | 98.2, 101.3, 92.0 | About 8.5 | 10 | Missed |
| A tuned storm in a sweep that keeps all cores busy | 95, 96, 91 core-seconds on one | 53.4, 51.7, 41.3 | | 60 s | Met by the reference node |
| A tuned build after an edit, core-seconds, once | 1,019 | 72 | 0.07 | 0.1 | Met |
| A tuned hundredth of the night, core-seconds | 1,975, 1,901, 1,807 | 2,039, 1,811, 1,696 | 0.95 | 0.85 | Missed |
| 24 of the reference node's `network` at 70 nodes | 71.5, 65.7, 63.1 | 60.5, 66.9, 56.5 | 0.92 | | |
| The same, tuned | 54.1, 53.4, 48.9 | 50.2, 51.6, 44.8 | 0.94 | 0.85 | Missed |
| 12 of the crate's at 50 nodes | 64.3, 70.0, 54.2 | 61.5, 75.4, 47.7 | 0.96 | 0.9 | Missed |

The crate's storms peaked at 1,892, 2,048 and 2,050 MiB, where the default limit is 2,048. None was stopped, but nothing is to spare. They ran beside a reference storm on four more cores.

The hundredth's sums are of its runs alone. 0.5.0 swept it with no audits, since those take many minutes there, and reported after 97, 98 and 93 s. 0.6.0 had its audits, and took 100, 96 and 79 s.

## One run

Core-seconds, as a median and its range. A seed gives the reference node slightly different work in each release.

| Run | Nodes | 0.5.0 | 0.6.0 | MiB |
| --- | --: | --: | --: | --: |
| `echo` | 3 | 11.6 (10.3–12.3) | 6.9 (6.2–7.2) | 45 to 34 |
| `echo` | 500 | 13.6 (13.5–14.1) | 9.5 (9.2–9.7) | 67 to 57 |
| `echo` | 5,000 | 18.9 (15.4–19.0) | 13.0 (12.7–13.6) | 502 to 456 |
| `echo_tokio` | 3 | 6.5 (6.1–7.2) | 4.5 (4.3–4.6) | 45 to 34 |
| `echo_tokio` | 500 | 43.0 (41.6–49.2) | 35.6 (32.0–38.5) | 151 to 138 |
| `echo_tokio` | 5,000 | 11.6 (10.4–13.3) | None | 1,243 |
| The reference node's `network` | 70 | 3.3 (2.8–3.6) | 3.1 (2.5–3.5) | 86 to 96 |
| For 15 s | 300 | 3.7 (3.7–4.1) | 3.9 (3.9–4.2) | 204 to 233 |
| For an hour | 10 | 17.0 (11.5–18.5) | 15.5 (10.4–16.8) | 88 to 93 |
| The crate's `network` | 10 | 0.53 (0.40–0.62) | 0.52 (0.51–0.61) | 43 to 46 |
| The crate's `network` | 50 | 4.8 (4.7–5.5) | 5.1 (4.8–5.8) | 140 to 144 |
| The crate's `network` | 500 | 71.0 (70.8–79.3) | 67.1 (65.2–81.1) | 1,467 to 1,480 |
| The crate for two idle hours | 10 | 0.36 (0.35–0.39) | 0.44 (0.32–0.57) | 41 to 41 |
| The crate under constant restarts | 20 | 2.2 (1.4–3.0) | 2.3 (1.4–2.5) | 62 to 64 |

0.6.0's figure for 5,000 tokio nodes was overwritten by another row's. A second try ended in an error that was not kept, probably since its build had not finished.

`echo` has 2.2 times madsim's rate, `echo_tokio` 0.58 of it, and the TCP echo 0.45. turmoil did not end the TCP echo of 500 nodes within 90 s in six tries, so 50 nodes were added.
Nearly every row is slower than [0.4.0's figure](figures-of-0.4.0.md), which had [fewer assertions](cost-of-0.5.0.md) and another day's host.

Runs that allow no slow machines were to be at most 2% slower. **That is not shown:** the crate's rows have the same datagrams in both commits, and their medians differ by -5 to +22%, with ranges that overlap.

## Catching regressions

Each edit had 60 core-seconds in each of three nights. The held-back twelve have been in the repository since 0.4.0, so they are not fresh. No fresh ones were planted for this measurement.

| | 0.5.0 | 0.6.0 | Goal | |
| --- | --- | --- | --- | --- |
| The open twelve: caught | 11, 12, 11 | 12, 12, 12 | | |
| Their median, core-seconds | 26.2, 18.4, 18.7 | 3.9, 2.6, 2.0 | | |
| The held-back twelve: caught | 7, 7, 7 | 8, 10, 10 | | |
| Their median | 37.4, 40.8, 33.1 | 13.7, 5.3, 5.1 | | |
| All 24: caught | 18, 19, 18 | 20, 22, 22 | Nine in ten | Missed in one night |
| Their median | 31.8, 24.0, 30.0 | 4.6, 4.1, 4.6 | 5 | Met |
| The defences: caught, and the median | | 9, 10, 8; 17.3, 24.8, 9.1 | | |
| Harmless edits caught | None of three | None of five | None in 5,000 runs each | Held, in far fewer runs |
| Time in new runs | 11, 9, 10% | 70, 85, 72% | 75% | Missed in two nights |

0.6.0's share is of 100 runs, where the script has 200. The same seeds gave 67, 78 and 69% on the build with the defences, and a fourth night gave 94%.

Each of the three harmless edits also had 100 twin runs in each night. None gave a failure or a change, but five of the nine commands had no answer (status 106): `requests-reordered` three times, and `counter-little-endian` twice.
Twin runs on the regressions were not repeated; [their entry](twin-runs.md) has some.

One fix of twelve was not confirmed, that of `no-resend-under-new-keys`. Its reason was not kept. None of `benches/fixes`' 108 starved scenarios passed.

## A red sweep

Shrinking and polishing were to cost at most three times the running, and two defects were to lead at most six groups. **Both are missed.** Figures are core-seconds.

| Sweep | Running | Shrinking | The whole command | Leading groups |
| --- | --- | --- | --- | --- |
| `first-part-only`, 100 default runs | 8, 9, 11 | 27, 41, 30 | 67, 84, 68 | 3, 3, 3 |
| The crate with its list and a harmless edit, 100 runs, nine times | 16 to 19 | 95 to 123 | | |
| `duplicate-part-counted` and `request-id-from-clock`, 8 runs of 3 to 500 nodes | 81, 77, 103 | 221, 318, 489 | 493, 585, 970 | 11 of 14, 9 of 16, 13 of 18 |

The last sweep was interrupted at 250 s on eight cores, after its last verdict. Three sweeps of 24 such runs had not ended after 215 s. A leading group is here any that is no follower, though the report may show some together.

## Features

[The manual](../docs/performance.md#features) has the table. No way of running a feature takes over 1.4 times another's, by the medians.
Twin runs, against a copy of the same build, cost `run` 3.7 times the processor time for small runs, and 2.4 times for large ones. They and `branch` have no form under `cargo test`.

The small kit's rows had no list of known failures, and were red in two rounds of three. Those failures were not examined. The green round has the low end of each range.
Twenty branches of an unshrunk failure among 50 nodes took 1.0 s. Such failures seem to come early in their runs, so that says little of a large branch.

## Compiling

The two commits compiled the project of `seedbed init` at the same time, once. `seedbed build` took 419 core-seconds with 0.5.0, and **713 with 0.6.0**. Beside three nights of stand-ins, fcc457f0 took 629.
After a change of one line both took about 20 core-seconds. `cargo test` took 371 with 0.5.0, and the time ran out before 0.6.0's ended.
Alone on the machine, ebc19bd4 took 658 for `seedbed build` and 626 for `cargo test`. Each began from nothing, so what they share was not timed. A first tuned build took 1,650 and 1,709.

## The fleet

Each row of [the manual](../docs/performance.md#the-fleet) ran once, on 0.6.0 alone. The three nights of stand-ins ran together, beside a compilation. The spot night had 53 inconclusive attempts and no inconclusive run.

- The rate of verdicts still misses its goal, and 18,300 is below the 19,300 to 21,900 of [earlier trials](fleet-goals-when-idle.md).
- An edited constant sent 10.9 MB to each worker, where an earlier one sent 1.1. This edit was of `ATTEMPT_TIMEOUT`. The difference was not traced.
- The row of 50 sweeps of a million runs gave no figure: a submission was refused, since the disk lacked [room for it](a-red-night-keeps-its-report.md#room).

## An earlier measurement

47aacf13 ran in turn with 0.5.0, untuned. Its `network` rows are sums over the verdicts of `seedbed run`.

| What | 0.5.0 | 47aacf13 |
| --- | --- | --- |
| The reference storm on four cores, seconds | 119.1, 120.7, 98.6 | 54.5, 49.3, 45.9 |
| On one core | 125.4, 118.1, 100.3 | 113.6, 91.4, 99.9 |
| The crate's storm on eight cores, not in turn. 0.5.0 had 8 GiB | 544.5, 554.1, 557.0 | 103.9 beside three other storms; 70.3 and 71.7 alone |
| A storm and its audit | | 119.7, 118.8, 120.6 |
| 100 of the reference node's `network` at 50 to 90 nodes, core-seconds | 306.2, 312.8, 259.1 | 334.4, 271.0, 284.5 |
| 20 of the crate's at 50 nodes | 105.7, 113.5, 96.5 | 123.1, 110.4, 94.7 |

## Not measured again

These figures of earlier releases have left the manual.

- The stock scenario caught 205 of 300 [mutants](mutants.md) of the reference node, with 30 core-seconds each.
- Four tokio workers for each of 500 `discv5` nodes took 4 to 5% more time than one thread, and a sixth more memory.
- 50 sweeps of a million runs kept 99.6 to 99.9% of the slots busy. With ten million verdicts, the leader's death left a gap of 1.17 s, and a restart took 1.1 to 1.2 s.
- The gaps under [faults on 30 real machines](fleet-on-real-machines.md).
