# HF1. The ledger's benchmark printed nothing for a quarter of an hour, and seemed to hang

Status: fixed

**Found by** the developer who led the work on 0.5.0, a model.

**How it showed.** `benches/ledger --brief` took many minutes without a word, where 0.4.0's was remembered to take about two.

**Cause.** The benchmark first executes the million runs of its suite, once for each build, and said nothing until that was done. It takes about three core-hours, in both releases. Only with those results
already on disk does the rest take two minutes.

The coordinators do not stall. These are 300,000 verdicts, copied from 4,000 runs with the suite's share of failures, on a busy machine and in this order:

| Release | Executing 4,000 runs | Saving | The leader's processor time |
| --- | --: | --: | --: |
| 0.4.0 | 3.8 s | 12.7 s | 46.1 s |
| 0.5.0 | 3.7 s | 17.7 s | 46.5 s |
| 0.4.0 | | 17.2 s | 42.4 s |
| 0.5.0 | | 17.6 s | 43.0 s |

A million such verdicts were also saved at an even rate, in 98 s, and read back in 129 s.

**Fix.** It says what it is executing, and every ten seconds how long that will take. Its header gives the cost, and the quick way.

**Test.** None, since CI runs no benchmark. It was run by hand, on a suite that was too short to show the estimates.
