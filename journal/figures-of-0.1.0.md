# The figures of 0.1.0

This was the page of figures at commit 62799eb, and "now" means that commit. Its reference node had hand-written cryptography and
shared secret keys through the memo, its plain nodes shared one heap, and its builds had no assertions. None of that holds from 0.2.0 on.
The present figures are in [the manual](../docs/performance.md).

All figures come from virtual machines with AMD EPYC processors and other tenants, so gaps under about 20% are noise. They are of family 26,
with AVX-512, unless marked as family 25, which has only AVX2. Hashing, checks, sealing and durability are on throughout. "Baseline" is
commit 637096e, the first that ran a sweep. "0.1.0" is commit 359f527.

## Targets

| Target | Result | |
| --- | --- | --- |
| A catch costs 50 times less than `plain`, and 2 times less than `dense` | Over 1,800 and 4.2 times at 50 nodes; over 420 and 2.7 times at 500 | Met |
| From 500 nodes, 9 in 10 failures shrink to 5 nodes and 12 decisions, in a median of 10 core-seconds | 98%, in 1.0 | Met |
| `echo` is 10 times as fast as madsim | 15 times; 14 on family 25 | Met |
| `echo_tokio` is 2 times as fast | 2.8 times; 2.5 on family 25 | Met |
| `echo` keeps a third of its rate at 5,000 nodes | 55%; 64% on family 25 | Met |
| `storm` takes under 60 s and 512 MiB | 10 s and 231 MiB; 16 s on the slowest of 994 workers | Met |
| `storm` is no slower than madsim's unencrypted echo storm | 0.77 times as long; 0.88 on family 25 | Met, but about a tie on a quiet host |
| The night is within 1.15 × max(work ÷ cores, longest run) + 10 s | 0.67 of that | Met |
| With the leader and a tenth of the workers lost: 1.2 × that + 15 s + the longest interrupted run, and a failover within 2 s | Under 0.55 of that, and 1.1 s | Met |
| 95% of 500-run sweeps finish within 30 s during a large one | All, within 7.2 s | Met |
| The ledger saves 25,000 verdicts a second | 75,000 with real traces, from stand-in workers | Met |
| No mismatch in 1,000,000 reruns on other machines | None | Met, on one model of processor |

## Catching races

```sh
cargo run --release -p catch > cells.jsonl    # about 45 core-hours; --shards spreads it over machines
```

Each entry is the mean core-seconds to the first catch over 20 trials on fresh seeds, plus the median to replay and shrink it. A trial
stops at 600 core-seconds and counts as that, so a capped entry is a lower bound. A cell may stop once five trials are capped. The cells
ran on 8-core machines, except 14 on a 32-core one. The reference node's [defects](../examples/larkspur/README.md) are caught by stock checks in `network`.

The tables are of 0.1.0. Runs have the same logs now and cost less. For `guided` on 13 of the defects at 50 nodes, on family 25, three
alternating trials gave a geometric mean of 0.082 (0.081–0.087) against 0.11 (0.10–0.11), and a median of 0.95 to shrink against 1.1.

| Geometric mean | Defects | `plain` | `dense` | `pct` | `guided` | `plain` ÷ `guided` | `dense` ÷ `guided` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50 nodes, costing `plain` over 1 s | 17 | 243 | 0.55 | 0.64 | 0.13 | 1,900 | 4.2 |
| 50 nodes, unseen | 6 | 528 | 0.45 | 0.56 | 0.17 | 3,100 | 2.6 |
| 50 nodes, all | 32 | 3.2 | 0.19 | 0.16 | 0.074 | 44 | 2.6 |
| 500 nodes, costing `plain` over 1 s | 18 | 198 | 1.3 | 1.3 | 0.47 | 420 | 2.7 |
| 500 nodes, unseen | 6 | 285 | 1.2 | 1.5 | 0.54 | 530 | 2.2 |
| 500 nodes, all | 32 | 7.1 | 0.57 | 0.42 | 0.23 | 31 | 2.5 |

The unseen defects were written apart from the strategies and revealed after these were frozen; twelve of the others
were used for tuning. `guided` is not best at everything. `plain` is quicker on bugs that need no fault at all, and `dense` on those
that need only many late copies. Without one defect that `dense` hardly ever catches, `any-sync-publishes`, the
leads of 4.2 and 2.7 are 2.6 and 1.7.

### 50 nodes

| Defect | plain | dense | pct | guided | `guided`, 19 in 20 within |
| --- | --- | --- | --- | --- | --- |
| `any-sync-publishes` | 583 + 0.27 (10/11 capped) | 546 + 0.62 (5/6 capped) | 600 (5/5 capped) | 0.060 + 0.19 | 0.19 |
| `bad-handshake-burns-challenge` | 4.9 + 0.60 | 0.008 + 0.20 | 0.013 + 0.19 | 0.012 + 0.32 | 0.024 |
| `challenge-keyed-by-id` | 600 (10/10 capped) | 0.074 + 0.50 | 0.048 + 0.39 | 0.043 + 0.45 | 0.099 |
| `challenge-keyed-by-time` | 600 (10/10 capped) | 0.024 + 1.1 | 0.022 + 0.75 | 0.027 + 0.70 | 0.047 |
| `challenge-not-resent` | 0.021 + 0.14 | 5.1 + 0.63 | 0.027 + 0.11 | 0.098 + 0.17 | 0.35 |
| `challenge-order-lost` | 358 + 6.8 (7/20 capped) | 0.024 + 3.6 | 0.046 + 9.1 | 0.11 + 9.0 | 0.19 |
| `challenge-overwritten` | 0.012 + 0.054 | 0.003 + 0.067 | 0.004 + 0.045 | 0.005 + 0.090 | 0.009 |
| `challenge-repeated-after-restart` | 41 + 1.1 | 0.023 + 0.26 | 0.20 + 0.71 | 0.24 + 0.72 | 0.40 |
| `crossed-handshake-keys` | 0.057 + 0.28 | 0.62 + 0.82 | 0.49 + 0.75 | 0.78 + 1.2 | 2.1 |
| `duplicate-part-counted` | 0.017 + 0.20 | 0.006 + 0.20 | 0.007 + 0.25 | 0.012 + 0.33 | 0.022 |
| `earlier-answer-rewinds-nonce` | 484 + 1.3 (10/14 capped) | 0.051 + 1.8 | 0.21 + 2.0 | 0.028 + 1.4 | 0.066 |
| `fetched-record-overwrites` | 600 (10/10 capped) | 50 + 1.0 | 21 + 1.0 | 13 + 1.1 | 25 |
| `first-part-only` | 0.005 + 0.035 | 0.005 + 0.079 | 0.004 + 0.045 | 0.008 + 0.11 | 0.012 |
| `handshake-state-stuck` | 0.088 + 0.26 | 0.32 + 0.91 | 0.33 + 1.1 | 0.35 + 1.1 | 0.57 |
| `hearsay-overwrites-record` | 0.016 + 0.25 | 0.038 + 0.43 | 0.018 + 0.16 | 0.018 + 0.24 | 0.027 |
| `late-timer-waits-again` | 600 (5/5 capped) | 0.19 + 0.46 | 0.30 + 0.52 | 0.052 + 0.36 | 0.084 |
| `moved-peer-ignored` | 0.059 + 0.22 | 0.026 + 0.14 | 0.018 + 0.086 | 0.017 + 0.13 | 0.027 |
| `oversize-reply` | 0.004 + 0.043 | 0.006 + 0.10 | 0.006 + 0.064 | 0.006 + 0.086 | 0.009 |
| `parallel-openers` | 0.029 + 0.14 | 0.41 + 0.69 | 0.13 + 0.24 | 0.18 + 0.26 | 0.43 |
| `part-cap-too-low` | 0.007 + 0.065 | 0.009 + 0.15 | 0.007 + 0.067 | 0.013 + 0.13 | 0.017 |
| `parts-dated-on-arrival` | 600 (5/5 capped) | 9.3 + 1.5 | 1.8 + 0.60 | 0.36 + 2.4 | 0.74 |
| `parts-mixed-across-restart` | 11 + 0.45 | 4.5 + 1.3 | 0.91 + 0.66 | 0.092 + 1.0 | 0.29 |
| `pong-restores-address` | 600 (10/10 capped) | 26 + 0.47 | 12 + 0.50 | 1.9 + 0.60 | 3.5 |
| `pong-wrong-seq` | 0.20 + 0.83 | 0.43 + 1.4 | 0.37 + 1.1 | 0.55 + 3.1 | 0.71 |
| `record-refresh-bans-peer` | 0.051 + 0.16 | 0.36 + 1.00 | 0.22 + 0.76 | 0.062 + 0.34 | 0.20 |
| `reply-at-deadline` | 102 + 0.52 | 0.12 + 0.73 | 0.019 + 0.26 | 0.045 + 0.55 | 0.063 |
| `request-id-from-clock` | 576 + 1.8 (10/11 capped) | 9.2 + 3.3 | 11 + 2.8 | 0.27 + 3.1 | 0.40 |
| `request-id-reused` | 600 (10/10 capped) | 0.81 + 1.8 | 7.2 + 1.4 | 0.73 + 1.7 | 1.7 |
| `request-stranded` | 199 + 1.2 | 0.30 + 2.0 | 1.0 + 1.4 | 0.062 + 11 | 0.12 |
| `seq-reset-on-restart` | 0.021 + 0.049 | 0.003 + 0.015 | 0.004 + 0.018 | 0.007 + 0.024 | 0.013 |
| `zero-total-hang` | 0.030 + 0.089 | 0.43 + 0.89 | 0.23 + 0.53 | 0.069 + 0.15 | 0.22 |
| `zero-wait-never-ends` | 513 + 0.81 (10/13 capped) | 0.053 + 0.74 | 0.17 + 0.56 | 0.053 + 0.81 | 0.088 |

| Shrinking | plain | dense | pct | guided |
| --- | --- | --- | --- | --- |
| Failures | 422 | 621 | 620 | 640 |
| At most 5 nodes and 12 decisions | 416 | 611 | 605 | 622 |
| Fail with the defect off | 0 | 0 | 0 | 0 |
| Median core-seconds | 0.20 | 0.67 | 0.46 | 0.49 |

### 500 nodes

| Defect | plain | dense | pct | guided | `guided`, 19 in 20 within |
| --- | --- | --- | --- | --- | --- |
| `any-sync-publishes` | 600 (5/5 capped) | 550 + 5.4 (10/11 capped) | 600 (5/5 capped) | 0.093 + 0.22 | 0.14 |
| `bad-handshake-burns-challenge` | 19 + 2.5 | 0.055 + 0.46 | 0.063 + 0.41 | 0.042 + 0.37 | 0.058 |
| `challenge-keyed-by-id` | 600 (5/5 capped) | 0.13 + 0.66 | 0.11 + 0.57 | 0.10 + 0.37 | 0.19 |
| `challenge-keyed-by-time` | 600 (5/5 capped) | 0.11 + 1.4 | 0.078 + 1.0 | 0.10 + 1.3 | 0.21 |
| `challenge-not-resent` | 0.18 + 0.53 | 4.3 + 6.1 | 0.100 + 0.28 | 0.23 + 0.50 | 0.36 |
| `challenge-order-lost` | 6.9 + 11 | 0.13 + 7.0 | 0.18 + 12 | 0.67 + 8.8 | 1.5 |
| `challenge-overwritten` | 0.033 + 0.094 | 0.010 + 0.047 | 0.012 + 0.051 | 0.016 + 0.12 | 0.024 |
| `challenge-repeated-after-restart` | 80 + 5.7 | 0.17 + 0.62 | 0.47 + 1.1 | 0.41 + 1.2 | 0.84 |
| `crossed-handshake-keys` | 0.18 + 0.51 | 5.8 + 10 | 4.6 + 8.3 | 0.57 + 0.91 | 1.9 |
| `duplicate-part-counted` | 0.029 + 0.16 | 0.022 + 0.26 | 0.016 + 0.18 | 0.043 + 0.36 | 0.066 |
| `earlier-answer-rewinds-nonce` | 600 (5/5 capped) | 0.091 + 3.1 | 0.55 + 2.3 | 0.086 + 1.8 | 0.12 |
| `fetched-record-overwrites` | 600 (5/5 capped) | 125 + 9.6 (1/20 capped) | 61 + 6.8 | 26 + 9.9 | 79 |
| `first-part-only` | 0.018 + 0.047 | 0.015 + 0.10 | 0.009 + 0.045 | 0.024 + 0.11 | 0.039 |
| `handshake-state-stuck` | 0.77 + 1.8 | 2.5 + 5.7 | 2.7 + 4.4 | 1.8 + 3.3 | 3.1 |
| `hearsay-overwrites-record` | 0.066 + 0.34 | 0.19 + 0.67 | 0.095 + 0.37 | 0.092 + 0.31 | 0.14 |
| `late-timer-waits-again` | 600 (5/5 capped) | 0.59 + 1.9 | 0.69 + 1.8 | 0.41 + 0.99 | 0.57 |
| `moved-peer-ignored` | 0.42 + 0.83 | 0.088 + 0.23 | 0.055 + 0.22 | 0.085 + 0.23 | 0.13 |
| `oversize-reply` | 0.010 + 0.060 | 0.018 + 0.13 | 0.011 + 0.051 | 0.022 + 0.10 | 0.052 |
| `parallel-openers` | 0.22 + 0.65 | 2.9 + 6.1 | 0.18 + 0.44 | 0.12 + 0.37 | 0.18 |
| `part-cap-too-low` | 0.018 + 0.073 | 0.023 + 0.14 | 0.013 + 0.078 | 0.042 + 0.15 | 0.061 |
| `parts-dated-on-arrival` | 600 (5/5 capped) | 1.5 + 2.6 | 0.24 + 1.1 | 0.55 + 2.7 | 1.2 |
| `parts-mixed-across-restart` | 17 + 1.6 | 0.56 + 1.9 | 0.80 + 0.87 | 0.37 + 1.7 | 0.81 |
| `pong-restores-address` | 600 (5/5 capped) | 137 + 8.5 | 18 + 4.0 | 4.9 + 6.5 | 14 |
| `pong-wrong-seq` | 3.0 + 10.0 | 5.2 + 13 | 4.8 + 10 | 7.6 + 16 | 8.8 |
| `record-refresh-bans-peer` | 0.59 + 1.1 | 1.3 + 3.3 | 1.9 + 3.4 | 0.23 + 0.56 | 0.41 |
| `reply-at-deadline` | 359 + 3.0 (4/20 capped) | 0.23 + 0.89 | 0.11 + 0.67 | 0.23 + 1.2 | 0.32 |
| `request-id-from-clock` | 600 (5/5 capped) | 24 + 10 | 25 + 7.5 | 0.41 + 3.0 | 0.92 |
| `request-id-reused` | 600 (5/5 capped) | 1.3 + 3.9 | 11 + 5.6 | 2.1 + 4.2 | 7.1 |
| `request-stranded` | 312 + 3.4 (5/20 capped) | 1.1 + 5.7 | 1.4 + 4.2 | 0.29 + 14 | 0.41 |
| `seq-reset-on-restart` | 0.087 + 0.14 | 0.012 + 0.026 | 0.009 + 0.023 | 0.020 + 0.032 | 0.042 |
| `zero-total-hang` | 0.41 + 0.78 | 5.0 + 11 | 0.96 + 1.2 | 0.18 + 0.36 | 0.26 |
| `zero-wait-never-ends` | 600 (5/5 capped) | 0.20 + 1.3 | 0.36 + 1.8 | 0.28 + 1.1 | 0.41 |

| Shrinking | plain | dense | pct | guided |
| --- | --- | --- | --- | --- |
| Failures | 411 | 620 | 620 | 640 |
| At most 5 nodes and 12 decisions | 405 | 610 | 612 | 624 |
| Fail with the defect off | 0 | 0 | 0 | 0 |
| Median core-seconds | 0.71 | 1.9 | 0.97 | 0.74 |

## One run

```sh
benches/one-run.sh 7
```

Seconds for a whole process on one core, as the median and range of seven interleaved rounds, or five on family 25, at commit bdcd7d7.
madsim and seedbed are built with fat LTO. The baseline has three rounds, on a quieter host where madsim took 6.8 s.

| Run | Baseline | Now | Now, on family 25 |
| --- | --- | --- | --- |
| madsim 0.2.34: 500 nodes, 5,000,000 datagrams, nothing hashed | | 13.3 (12.7–13.8) | 17.6 (14.4–19.9) |
| `echo`: the same, every byte hashed | 1.30 (1.27–1.30) | 0.87 (0.78–0.89) | 1.27 (1.25–1.60) |
| `echo`, 5,000 nodes | 3.63 (3.52–3.98) | 1.57 (1.35–1.63) | 1.98 (1.78–2.35) |
| `echo_tokio`: the same as unmodified tokio code | 7.24 (6.17–7.27) | 4.68 (4.14–4.92) | 7.01 (6.73–7.57) |
| `storm`: 5,131,066 datagrams and 125,791 real handshakes | 429, once, 497 MiB | 10.2 (9.6–10.2), 231 MiB | 15.5 (14.2–16.0), 230 MiB |
| `network`: 50 nodes, four seeds | 14.6 (14.4–14.7) | 1.02 (0.96–1.02) | |
| `network`: 500 nodes | | 4.04 (3.85–4.29), 216 MiB | |

`storm` beat madsim in each of those twelve rounds, once by only 0.2 s. **The ratios shrink on a quiet host,** because other tenants slow madsim
more. In seven rounds of commit b27675e where madsim took 8.1 s (7.2–8.3), `echo` was 11.8 times as fast and `echo_tokio` 2.07 times.
`storm` took 7.6 s (7.1–9.4), and lost three rounds.

`storm` waits on memory: its sessions, tables and checks do not fit the cache, and no one part dominates. Its cryptography is slower on
processors without vector AES, such as Skylake and Zen 2, which have not been timed. `echo_tokio` wakes a real runtime for each datagram.

## The night

```sh
benches/night suites/nightly.toml --cluster client.toml --cores 994 --build "$(seedbed build --package larkspur)"
```

Five coordinators of 4 cores, a client, and workers of one core, each a machine of its own. Each row is one sweep. Work counts runs,
shrinking and the 5% of audits. Time runs from submission to the final report. The first five rows' builds have fat LTO. The baseline was not run at this size.

| Version | Workers | Sweep | Work, core-seconds | Longest run | Bound | Time |
| --- | --- | --- | --- | --- | --- | --- |
| b27675e | 994 | `suites/nightly.toml`: 40,000 runs, 8.3 billion datagrams, cold caches | 21,613 | 15.6 s | 35.0 s | 23.5 s |
| b27675e | 994 | The same, while 27 sweeps of 500 runs came and went | 21,636 | 13.5 s | 35.0 s | 27.0 s; the small ones 4.4 s (1.2–7.2) |
| b27675e | 994 | The same under the [history checker](../docs/internals/fault-testing.md), losing the leader and 99 workers 12 s in | | | Over 57 s, with the allowance for losses | 30.7 s |
| bbb4f77 | 194 | The same, cold | 22,715 | 14.9 s | 144.6 s | 125.2 s |
| bbb4f77 | 194 | The same, losing the leader and 19 workers 40 s in | 22,930 | 14.5 s | Over 190 s, with the allowance | 135.5 s |
| 0.1.0 | 994 | Its night, cold | 56,736 | 36.0 s | 75.6 s | 63.9 s |
| 0.1.0 | 994 | Its night, losing the leader and 100 workers about 25 s in | 57,037 | 35.2 s | 141 s, with the allowance | 63.8 s, with the same hashes |
| 0.1.0 | 131 | A tenth of its night | 6,024 | 31.9 s | 62.9 s | 51.4 s |
| 0.1.0 | 28 | The same, with three coordinators | 5,565 | 32.8 s | 238.6 s | 204.5 s |

![Measured sweep times lie below the bound at 28, 131, 194 and 994 workers.](sweep-time.png)

A repeat on the same fleet has warm caches. The third row's time ends when the checker's clients have seen the sweep finish, and they write
no reports. Its work was not recorded, so its bound uses the first row's.

In the first five rows every run passed, and a lost process is one that was paused for good. All but the third have the same 40,000 hashes.
The third's were compared only by its audits, and by 20 replays and 20 local runs. The checker found nothing, and no verdict came for 1.1 s
of the failover. On the cold night the 100 storms took 6.9 to 15.6 s each.

## Repeating runs

| Runs | Repeated on | Mismatches |
| --- | --- | --- |
| The 1,000,000 of `benches/reruns.toml`, with `--audit 100`, in 85 s | Another of 994 machines of the same model | 0 |
| The 40,000 of `suites/processors/`: the reference node, canaries and the `discv5` crate, with 2,719 shrunk failures | An [emulated](../tools/processors/README.md) Intel Haswell | 0 |
| The same | An emulated processor with nothing after SSE3 | 0 |

The first row is of commit b27675e, and the others of bcd6cc5. On real processors of two kinds, only the four timed runs of `echo`, `echo_tokio` and `storm` have been
compared, by the first 32 bits of their hashes. Families 25 and 26 agree on them.

## A broken commit

```sh
benches/broken-commit --build "$(seedbed build --package larkspur)" --common DEFECT
```

Two thousand runs of which 76% fail, against the same seeds without a defect, once each with 0.1.0 on one 8-core machine. Every shrunk schedule reproduced,
and a rare second defect had its own group.

| Common defect | Broken | Clean | Ratio | Artifacts |
| --- | --- | --- | --- | --- |
| `duplicate-part-counted` | 116 s | 183 s | 0.63 | 17 MB |
| `reply-at-deadline` | 204 s | 188 s | 1.09 | 7 MB |

The target is a ratio of 5. `request-stranded` and `challenge-order-lost` take about 10 core-seconds to shrink, and would miss it at about 10.

## The ledger

```sh
cargo build --release -p seedbed-cli
cargo bench -p seedbed-fleet --bench ledger
```

Three coordinator processes on one disk of a busy 32-core machine. Two hundred stand-in workers report the results of 1,000,000 real
runs of the reference node, 5,622 of them failures, and every verdict and trace is read back and compared. Each row is the range of three
sweeps. The baseline has no such benchmark.

| Load | Result | The slowest 1% of commits |
| --- | --- | --- |
| As fast as possible | 75,500–77,300 verdicts a second | 146–223 ms |
| `--rate 25000` | A median commit of 4–6 ms | 48–70 ms |
| `--rate 25000 --fault kill` | Nothing confirmed for 1.14–1.29 s | 1.2–1.5 s, in the next 5 s |
| `--rate 25000 --fault pause` | Nothing confirmed for 1.26–1.35 s | 1.3–1.4 s, in the next 5 s |

Memory peaks at 359–424 MiB on the leader and 226–272 MiB on followers. A real sweep with `--audit 100`, at 15,000 runs a second or more, takes the
leader to about 2 GiB. With 0.1.0 and synthetic traces, storing a 50 MB build took
0.69 s, and rejoining with 1,000,000 verdicts took 2.0 s with the disk and 4.3 s without.

## Other waits

```sh
benches/waits
```

Processor seconds on a busy machine, as the median and range of three. Tests and rebuilds are of commit 8985f10 on 8 cores, and the rest of 1889d10.

| Wait | Size | Baseline | Now |
| --- | --- | --- | --- |
| `cargo test` of the `init` sample, unoptimised | 100 seeds | 0.29 (0.27–0.30) | 0.37 (0.36–0.38) |
| | 1,000 seeds | 1.31 (1.25–1.33) | 1.63 (1.57–1.69) |
| `cargo test` of a 50-node `network`, in the profile that `init` sets | 10 seeds | 56.9 (56.8–56.9) | 4.56 (4.36–4.74) |
| | 100 seeds | | 41.8 (41.0–42.1) |
| A rebuild after a one-line edit, in that profile | The sample | 0.87 (0.85–0.92) | 0.95 (0.81–0.99) |
| | The reference node | 1.25 (1.20–1.32) | 1.94 (1.72–2.03) |
| `replay` of a pass | 50 nodes | 5.91 (5.81–6.66) | 0.33 (0.25–0.34) |
| | 500 nodes | 66.4 (66.3–67.0) | 3.63 (3.49–3.82) |
| `log` | 50 nodes | 12.5 (11.8–13.5) | 0.66 (0.64–0.69) |
| | 500 nodes | 142 (141–143) | 6.92 (6.42–7.63) |
| `view` | 50 nodes | 6.05 (6.00–6.81) | 0.27 (0.24–0.29) |
| | 500 nodes | 69.3 (68.9–70.1) | 3.61 (3.49–3.81) |
| Running and shrinking a failing storm | About 600,000 datagrams | 88.4 (87.7–90.8) | 5.07 (4.84–5.63) |
| | 3,950,000 | Inconclusive | 27.0 (26.6–28.3) |
| The report of a sweep | 1,000,000 runs | 1.80 (1.79–1.86) | 1.22 (1.21–1.24) |
| | 10,000,000 | | 12.6 (12.6–12.8) |

Rebuilds and the unoptimised sample cost more than at the baseline. The reference node has nearly doubled in size, and the sample's runs meet
four times the faults. A rebuild's processor time also varies with the number of cores; [the journal](waits.md) has both commits side by side.
