# What the fixes of 0.5.0 cost

d4388d52 and c3f24688 ran in turn, three times each, on an otherwise idle virtual machine with 32 cores of AMD EPYC. Times are seconds of the wall, as the median and range. Nothing was tuned, and no fix was timed alone.

| | 0.4.0 | c3f24688 | Ratio |
| --- | --: | --: | --: |
| `run storm --package larkspur --seed 804171` | 62.3 (61.0 to 78.7) | 72.9 (71.8 to 84.7) | 1.17 |
| `sweep suites/sigp-discv5.toml`, beside that storm | 41.0 (39.2 to 49.8) | 54.6 (52.3 to 56.7) | 1.33 |
| A hundredth of the night's 40,000 runs | 103.7 (101.5 to 107.5) | Stopped unfinished at 170, three times | Over 1.6 |
| Verdicts saved a second, by `benches/ledger` with `sample.toml`, `--copies 1000` and `--brief` | 22,241 (22,204 to 24,719) | 22,712 (21,643 to 23,555) | 1.02 |

The hundredth left over half of the machine idle. It very likely waited for its storm to be repeated whole without sharing, which [takes ten minutes or more on one core](bugs/AB9-sharing-now-replaces-real.md).
Two fiftieths of the night each took 27 minutes on a loaded machine. An earlier benchmark had run out of time too, and we wrongly suspected the ledger.

Later fixes were not timed in this way. [Sharing nothing on trust](no-sharing-on-trust.md) added 12 to 38% to single runs of the reference node, and [BY3](bugs/BY3-regression-needs-the-optimiser.md) adds a build to `cargo test`.
