# What the fixes of 0.3.0 cost

4d099a0 and 3111d39 ran in turn, three times each, on an otherwise idle virtual machine with 32 cores of AMD EPYC family 25. Times are
seconds, as the median and range. No compilation was timed, and nothing was tuned.

| | 0.2.0 | 0.3.0 | Ratio |
| --- | --: | --: | --: |
| `run storm --package larkspur --seed 1`: processor | 86.0 (83.4 to 93.4) | 103.3 (98.8 to 106.3) | 1.20 |
| The same: memory, in MiB | 843 | 882 | 1.05 |
| A sweep of larkspur's `network`, seeds 0..150 with 50 to 90 nodes: processor | 525 (505 to 557) | 628 (624 to 635) | 1.20 |
| A red sweep of the `discv5` crate's `network`, seeds 0..12 with 10 nodes: wall | 20.8 (20.3 to 21.7) | 24.2 (23.2 to 24.4) | 1.16 |
| The same: processor time of shrinking | 102.8 (102.0 to 107.2) | 81.1 (77.5 to 82.9) | 0.79 |

The storm stays well within its own limits of 300 s and 2,048 MiB.

The two releases do not execute the same runs: the 150 send 9% more datagrams now. One of them failed in 0.2.0 and was shrunk, so the sweeps'
wall times cannot be compared. No fix was timed alone. The likeliest cause is that the stock checks [no longer sample](bugs/K6-broken-nodes-pass.md).
