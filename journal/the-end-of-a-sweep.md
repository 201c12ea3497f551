# From the last verdict to the report

## The problem

[On 500 machines](two-nights-on-real-machines.md) the report came 49 s after the last verdict. On one idle machine of 32 cores, the first hundredth of each table of
`suites/nightly.toml` had its report 46 s after it. The causes differed.

## Polishing while the sweep runs

The client now looks at the groups' examples once a second, and polishes them on half of its cores. The other half is left because the workers may share its machine.

- Only the final examples' results reach the report and the folder, so neither depends on the order of the verdicts. Work on an example that has been replaced is stopped.
- An early try that failed is made again at the end, since the machine may have been too busy.
- An example that did not replay still counts as a mismatch once a smaller one has replaced it.

A sweep of one storm and 16 runs with eight defects ran once with each client, on four cores each of a busy machine. The report came 7.9 s after the last verdict before, and 1.1 s
after it now. The 17 polished files were the same, byte for byte. This was not repeated on real machines, and a large failure that comes last still delays the report.

Polishing on the workers would need another kind of job in the protocol, and was not built.

## The storm's audit on one machine

A long run is [audited as it goes](dispatch-order.md). On the only machine that waited for a free slot, on the guess that taking another run's would gain nothing. But no slot
is free until every run has started, so the storm's audit ended the sweep. It now queues as it does on a fleet. In the model, the audit of a 20 s storm begins at 3.8 s in place of 14.8.

These are from `benches/night --cores 32`, with a build that was not tuned. All four gave the same 600 hashes. One run failed, so both changes are in the figures.

| | Before, once | After, three times |
| --- | --: | --: |
| The longest run, s | 90.0 | 91.1, 78.8, 105.8 |
| The last verdict, s | 92.4 | 93.8, 80.5, 108.4 |
| The report, s | 138.6 | 107.8, 90.0, 118.6 |
| The bound, s | 113.5 | 114.8, 100.7, 131.6 |
| Their ratio | 1.22 | 0.94, 0.89, 0.90 |

The storm's start was not at fault: it ends within 3 s of its own length. The 10 to 14 s that remain match its audit's extra work, since a table's first run has its
beginning repeated without sharing. Alone, a storm took 58 core-seconds and its audit 71.
