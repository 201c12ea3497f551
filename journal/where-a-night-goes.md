# Where a night's time goes

## The question

One machine cannot show how long 1,000 machines wait for their build, for leases and for each other, or which of them ends last, and why.
The night has not run on 1,000 machines since 0.1.0. It was red in 0.4.0 and 0.5.0, for failures that only a whole night showed.

So one night runs at the brief's size, before any speed work is chosen. It also shows whether the new rules blame the correct node (AA32).

## What ran

**Only 500 machines could be had, and not 1,000.** They were 496 workers with one core, three coordinators with four, and a client with eight. All were virtual machines of AMD family 25,
and their traffic goes through tunnels that use their cores. The night was all of `suites/nightly.toml` at 8b56b050, tuned, with 61,000,000 added to each seed, from empty caches, with no fault. It ran once.

`benches/night` timed it, and `benches/sample-machine` recorded each machine twice a second. `benches/where-time-goes` made the tables of phases and shares.
After the last verdict, 396 idle workers were given back, so the tail ran among 100.

## The table

**The report came after 1,283 s. The limit is 368 s, so the night took 3.5 times that.** The limit is the night's 182,428 core-seconds of runs, shrinking and audits, spread evenly over 496 cores.
It takes the cost of a run as given. No run is longer than that limit, and shipping the build and storing the verdicts need only seconds.

| Phase, in seconds from the submission | Half | 90% | The last | The long tail |
| --- | --: | --: | --: | --: |
| Workers that have the build, and compute | 7.2 | 7.5 | 8.1 | 0.6 |
| Verdicts that the client has | 242.4 | 369.1 | 394.7 | 25.5 |
| Workers that have done their last attempt | 391.6 | 392.8 | 1,231.2 | **838.4** |
| The client polishes two examples, from about 1,200 s, and reports | | | 1,283.3 | |

| The workers' first 393 s, until 90% were done | Core-seconds | Share |
| --- | --: | --: |
| Computing: attempts | 182,915 | 93.9% |
| Computing and sending: the worker's own process | 744 | 0.4% |
| Sending: the kernel's network, the tunnels and the sampler | 3,230 | 1.7% |
| On disk | 9 | 0.0% |
| Waiting for the build and the first lease | 3,114 | 1.6% |
| Waiting between attempts | 1,750 | 0.9% |
| Waiting, with no work left | 459 | 0.2% |
| Waiting for a core that the host gave to others | 2,647 | 1.4% |

| Single requests | Count | In all, core-s | Typical | The slowest 1% | The slowest |
| --- | --: | --: | --: | --: | --: |
| A run of 3 to 50 nodes, core-s | 20,000 | 1,090 | 0.02 | 0.4 | 3.5 |
| Of 50 to 90 | 32,000 | 73,665 | 2.1 | 6.0 | 12.1 |
| Of 91 to 249 | 3,900 | 23,913 | 5.5 | 16.6 | 23.3 |
| Of 250 to 500 | 4,000 | 61,058 | 14.2 | 39.6 | 59.4 |
| A storm | 100 | 11,437 | 113 | 149 | 182 |
| An audit | 3,016 | 11,163 | | | about 1,100 |
| A write to a quorum, ms, in the leader's last window | 19,783 | | 36 | 95 | 103 |

The leader used half a core, although its host withheld half of its four. There was no election, and no gap between verdicts of over 1.1 s. A worker sent 24 MB, on average.

## Why the last ones were last

**More work, in one piece that cannot be divided.** One audit was pending from 395 s to about 1,200 s. Two workers computed without a break from their first leases until 1,201 and 1,231 s, and all the others were idle.
We take that for the first storm's repeat without sharing, and its copy: no other job is that long, but nothing lists a worker's attempts. Neither machine was slow or had a fault. The host withheld 1.4% of their time, as it did of the others'.

Polishing then took 80 s more, since it waits for the audits. It shrank neither failure.

## What follows

| Gap | Costs | Kind | Remedy |
| --- | --: | --- | --- |
| One audit | 805 s, 63% of the night | The tail | Divide it: prove each shared result once, in the audit's own pass |
| The runs themselves | 368 s | Busy machines | Give each less to do. A datagram costs 20 µs, so the 40,000 take 47 core-hours, against a target of 33. A storm takes twice the brief's minute |
| Polishing after the audits | 80 s | Waiting for others | Begin it when a group appears |
| Dispatching, shipping and storing | 27 s, 7% over the limit | Waiting | Leave it |

So the fleet's coordination is not what to speed up. Without the first and third rows, the night would be within 1.1 times the limit.

## Its answers

There were 60,000 verdicts, and no audit mismatched. **The night was red,** with two failures of the reference node with no defect switched on:

| Check | Run | Shrunk to |
| --- | --- | --- |
| `sessions-sound` | `network`, seed 61109631 | 26 nodes and 4,748 decisions |
| `lookup-recall` | `network`, seed 61039367, `nodes=485` | 485 nodes and 5,045 decisions |

Both were traced to the checks, which were then changed: see [AA32](bugs/AA32-correct-reference-node-was.md). The new rules for loops, exits and uptime blamed nothing.
