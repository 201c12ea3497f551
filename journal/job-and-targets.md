# The job, and the two numbers

## Problem

A team that ships a discovery layer has tests built on sleeps and snapshot checks. They flake, and they pass on broken code.
The team wants races between handshakes, split replies and restarts to appear on demand, 40,000 runs a night on 1,000
machines, and one verdict for each run. "Fast simulator" was the obvious goal, and it is the wrong one: a simulator can
move datagrams very quickly and never meet a race.

## What the peers do

Measured before any product code, on a busy 2.6 GHz Xeon VM, with an echo storm of 500 nodes and 5,000,000 datagrams:

| Simulator | Datagrams a second | Note |
| --- | --- | --- |
| madsim 0.2.34 | 285,000 | Overrides libc's clock and randomness; no duplication; no shrinking |
| turmoil 0.7.2, a host per node | 1,100 | Every host scans every link on every tick. Diverges silently on map order and `Instant` |
| turmoil, packed on 10 hosts | 814,000 | Loses crashes and partitions of single nodes |
| turmoil-net 0.1.0 | 231,000 | |
| bach 0.2.0 | 187,000 | |
| A bare loop hashing every byte | 3,200,000 | The ceiling on that machine |

None of them, nor FoundationDB's simulator, TigerBeetle's VOPR or Shadow as far as their sources and manuals say, shrinks a
network schedule. FoundationDB reported about 3 replay mismatches in 100,000 runs, and its sweeps replace a lost run with
a new random seed instead of accounting for it.

A toy model of discv5 with twelve planted bugs showed where catches come from. With 1% loss and duplication, which is how
simulators are commonly used, about half of the bugs survived 5,000,000 events. Disturbing about half of all datagrams found
every one, over 40 times sooner. Aiming the faults gave a further 1.6 times.

Real cryptography changes the sums. Checking every node record in a lookup storm would take 15 to 30 minutes; the queue
would take one second of that.

## Choice

The job is the nightly sweep, judged by two numbers in this order:

1. core-seconds to a shrunk, replaying catch of a race that nobody tuned for, with no false alarms;
2. time from submitting a sweep to its final report.

Doing less in each run improves the second and ruins the first, so both are always reported. Datagrams a second comes
third, as a means.
