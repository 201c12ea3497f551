# Running tokio code that nobody changed

## The problem

A harness that tests only nodes written for it proves little. madsim and turmoil need the code to swap crates or socket types, and
so does each of its dependencies. The `discv5` crate offers no way in: even its `FromSockets` option takes real tokio sockets.

## What a node needs

We answer the C library calls beneath mio, and let the real tokio run. A prototype showed how much more it takes. It ran 12 discv5
nodes under faults, each seed twice in one process:

| Design | Seeds whose second run differed | What went wrong |
| --- | --- | --- |
| Library hooks only | 24 of 24 | Map keys and `rand::rng()` are seeded once for a thread; a crash runs `Drop` |
| Also a stack and thread-locals for each node | 5 of 24 | `select!` and task ids use global counters; one node's ban list applied to all |
| Also statics and a heap | 0 of 100 | |

So each boot gets what a process has. Its runtime runs on its own stack, and `epoll_wait` switches back to the simulator. A crash
unmaps the node's memory, which is why only bytes may cross the boundary, the configuration included.

## Swapping statics

Code finds statics at fixed addresses, so they must be copied in and out. The prototype copied all 8 KB at each switch, which halved
its echo rate. With k256's 31 KB table of curve points the rate fell from 459,000 datagrams a second to 100,000.

Few words ever change. We keep a list of those that have, swap only them, and compare the rest with a mirror to notice new ones. The
comparison reads the same memory for every node, so it stays in the cache.

That does not help with the table, which every node really writes once. We looked for a general rule and found none that is safe.
Write protection can tell that a page is no longer written, but not that the simulator's uninitialised copy will never be read. Two
boots that fill a static with equal bytes do not prove it constant. So the large statics of five named curve crates are found in the
symbol table and shared, and any other large static is swapped, correctly and slowly.

## Timers

tokio names its next deadline each time it waits, rounded to a millisecond from a different starting point. Setting a simulator timer
for each would cancel and set one for nearly every datagram. We keep the old timer if it is due no more than a millisecond later, and
let the runtime ask again if it wakes too soon.

## Speed: a miss

The target was twice madsim's rate on the echo storm. We reach **1.2 times** at 500 nodes, and reached 1.1 times in a
separate run of the full five million datagrams. These are wall seconds for a million
datagrams, as whole processes on an otherwise idle AMD EPYC virtual machine: the median and range of six interleaved runs of
[`experiments/tokio-switching`](../experiments/tokio-switching).

| Variant | 20 nodes | 500 nodes |
| --- | --- | --- |
| madsim 0.2.34, with fat LTO | 1.65 (1.61 to 1.70) | 2.89 (2.64 to 3.10) |
| **Chosen** | 1.61 (1.57 to 1.73) | 2.37 (2.23 to 2.61) |
| Chosen, with fat LTO | 1.41 (1.34 to 1.49) | 2.15 (2.02 to 2.37) |
| Nodes a round 512 MiB apart | 1.74 (1.65 to 2.03) | 2.47 (2.28 to 3.11) |
| Small blocks kept together | 1.59 (1.57 to 1.71) | 2.38 (2.12 to 2.76) |
| The same, prefetched at each wake | 1.69 (1.62 to 1.87) | 2.45 (2.27 to 2.71) |
| Heaps packed into huge pages | 1.61 (1.58 to 1.66) | 2.38 (2.25 to 2.78) |
| Statics not swapped at all (wrong) | 1.41 (1.35 to 1.70) | 2.17 (1.90 to 2.85) |

Our guess was that cache and address-translation misses were the obstacle, since the profile at 500 nodes is full of them. Three
layouts aimed at them gained nothing that we could measure. The 20-node column, where everything fits in the cache, shows why they could
not have been enough: twice madsim at 500 nodes is 1.45 s, and we do not reach that with no misses at all.

The cost is the wake itself. Each datagram takes a real runtime through a poll of its I/O driver and timer wheel, a task wake, two
receives and a park. In the 20-node profile tokio is about two fifths, the simulator and hashing a quarter, our system calls a fifth,
and swapping an eighth. madsim has no such runtime to wake, because it replaces tokio. The remaining way to double the rate is to
deliver several datagrams for each wake, and that would blur the very orderings that we exist to explore.

It matters less than the target suggests. With real discv5 nodes the prototype spent 85% of its time in cryptography and under 3% in
swapping and hooks.
