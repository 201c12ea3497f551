# The figures of 0.4.0, beside 0.3.0 and the goals

The reference node and the `discv5` crate run 1.7 to 2.8 times as fast as in 0.3.0 (3d005244), and far more planted regressions are caught. The echoes gained nothing that we can show. **Most goals for speed are missed.**

## The method

3d005244 and e78ab64b ran in turn, three times each, on a 32-core virtual machine that ran nothing else. The rounds had the unused seeds 804171 to 804173 on both sides. The fixes after e78ab64b were not timed.

The rows of `benches/speeds` ran at once, as 14 processes. Beside e78ab64b's ran five more: the three long rows, the storm, and the executables followed by the TCP echo.
Its planted regressions began a minute later, on 28 cores. That may have slowed its longest rows.

The host was noisy. One executable of madsim's echo took 17.4, 36.7 and 17.5 s beside 3d005244, and 32.7, 16.3 and 20.7 s beside e78ab64b. So each side had one slow round.

## One run

Times are processor µs a datagram, as a median and its range. The gain is the ratio of the medians. The scaled gain pairs the rounds, after dividing each time by madsim's in the same run.
That correction is rough, and was chosen after seeing the noise, so goals are judged by the plain gain. A seed gives the reference node different work in each release, so its memory cannot be compared.

| Run | Nodes | 3d005244 | e78ab64b | Gain | Scaled gain | Goal | MiB |
| --- | --: | --: | --: | --: | --: | --: | --: |
| `echo` | 3 | 1.2 (0.9–1.6) | 1.1 (1.0–1.3) | 1.1 | 1.1 (0.7–1.6) | 2 | 28 to 35 |
| `echo` | 500 | 1.4 (1.2–2.8) | 1.6 (1.5–1.8) | 0.9 | 1.1 (0.8–1.3) |  | 64 to 64 |
| `echo` | 5,000 | 2.2 (1.9–3.3) | 2.1 (1.9–2.4) | 1.1 | 1.1 (0.8–1.7) | 2 | 479 to 490 |
| `echo_tokio` | 3 | 4.2 (3.9–6.6) | 4.2 (4.2–4.3) | 1.0 | 1.1 (0.7–1.7) | 2 | 28 to 35 |
| `echo_tokio` | 500 | 6.3 (5.0–10.7) | 6.1 (5.4–9.4) | 1.0 | 1.0 (0.9–1.3) |  | 135 to 144 |
| `echo_tokio` | 5,000 | 10.6 (8.4–14.7) | 8.8 (7.3–10.9) | 1.2 | 1.1 (0.9–1.8) | 2 | 1,157 to 1,191 |
| The reference node's `network` | 70 | 25.0 (17.5–45.8) | 15.0 (9.6–16.5) | 1.7 | 1.8 (1.4–3.4) | 2.5 | 60 to 65 |
| The reference node's `network` for 15 s | 300 | 35.2 (32.6–55.8) | 16.8 (16.8–17.1) | 2.1 | 2.3 (1.5–3.9) | 2.5 | 158 to 164 |
| The `discv5` crate's `network` | 10 | 198.5 (147.7–258.1) | 73.7 (72.2–81.1) | 2.7 | 2.2 (1.6–5.1) | 2 | 39 to 41 |
| The `discv5` crate's `network` | 50 | 143.5 (126.0–242.5) | 84.5 (83.0–93.0) | 1.7 | 2.0 (1.2–2.8) | 2 | 138 to 134 |
| The `discv5` crate's `network` | 500 | 174.6 (141.7–196.7) | 95.8 (88.0–113.8) | 1.8 | 1.7 (1.0–2.9) | 2 | 1,518 to 1,368 |
| The crate for two idle hours | 10 | 219.1 (156.8–220.2) | 123.2 (74.2–139.6) | 1.8 | 1.3 (1.3–3.3) | 2 | 32 to 38 |
| The crate under constant restarts | 20 | 224.8 (170.4–237.4) | 80.3 (75.4–110.5) | 2.8 | 1.8 (1.4–5.3) | 2 | 45 to 52 |

| What | Result | Goal | |
| --- | --- | --- | --- |
| The reference node's storm under a plain `seedbed run` | 63.5 s (59.3–73.2) | Under 60 | Missed |
| The crate's storm | Stopped unfinished at 280 s, three times. An earlier one took 446 on a busy machine | 200 | Missed |
| `echo`'s rate over madsim's, in the same run | 2.7 (2.1–3.6) | 5 | Missed |
| `echo_tokio`'s | 0.68 (0.60–0.70) | 2 | Missed |
| The TCP echo | 7.5 s (6.2–9.2) | madsim's 3.5 (2.1–3.9) | Missed |
| A Go executable's datagram | 158 µs (148–176), beside the other rows. Nine earlier runs had a median of 117 | 120 on a quiet core | Missed here |
| Growth of memory | 6 or 7 MiB, or 16 to 25%, in four small runs. At most 7% in the other comparable ones | A tenth | Missed in those four |
| Ten reference nodes after ten hours | 360 MiB (356–371) | One hour's 74 (73–82) | [Missed](bugs/K21-memory-grows.md) |

## A hundredth of the night

An earlier benchmark swept a hundredth of the 40,000 runs of 50 to 500 nodes in `suites/nightly.toml`, tuned, with all 32 cores of an otherwise idle machine busy. The commits ran in turn, three times each.

| | 3d005244's median | fc5a012f | Goal | |
| --- | --: | --: | --: | --- |
| 320 small runs, core-seconds | 1,397 | 675 (646–682) | 550 | Missed |
| 79 large runs | 1,509 | 776 (752–811) | 560 | Missed |
| One storm | 149 | 69 (69–72) | 55 | Missed |
| Seconds to the report | 259 | 114 (110–114) | 75 | Missed |

The host was busier in two of 3d005244's rounds. Against its quiet round the gain is 1.7 to 2.0 times, where the goal was 2.5.
These figures lack [the last trims](last-trims-of-the-night.md) and [the earlier start of the storm's audit](the-end-of-a-sweep.md).

8204571b has both. It ran three times on fresh seeds, but not in turn with 3d005244. The small runs took 662 core-seconds (642–761), the large ones 738 (701–879) and the storm 70 (65–78), so the trims are lost in the noise.
The report came after 78 s (75–89), at 0.86 to 0.89 of its bound. All 1,200 runs passed.

## Catching regressions

Each [planted regression](planted-regressions.md#release-040) had 60 core-seconds in each of three nights. 3d005244's nights are from an earlier benchmark on an idle machine. It was not run on the held-back twelve.

| | 3d005244 | e78ab64b | Goal | |
| --- | --- | --- | --- | --- |
| The open twelve: caught | 4, 5, 1 | 12, 12, 12 | | |
| Their median, core-seconds | A miss each time | 6.4 (4.3–12.2) | | |
| The held-back twelve: caught | | 8, 8, 8 | | |
| Their median | | 18.7 (13.3–27.3) | | |
| All 24: caught | | 20, 20, 20 | 20 | Met |
| Their median | | 11.0 (9.6–13.3) | 5 | Missed |
| Harmless edits caught | None | None | None | Met |
| Time in new runs | 25, 11, 10% | 71, 78, 74% | 75% | Missed in two nights |

## Not measured again

Two figures of 0.2.0 have left the manual.

- The first catch of 32 defects of the reference node took a geometric mean of 0.30 core-seconds, and one reached the cap in every trial
  (`cargo run --release -p catch -- --strategies guided --nodes 50 --trials 6 --cap 10 --no-shrink`).
- Of 60 failures among 500 reference nodes, two for each of 30 defects, 59 shrank to at most 5 nodes and 12 decisions. None failed with its defect switched off.
