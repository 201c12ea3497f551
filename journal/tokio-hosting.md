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

So each boot gets what a process has. Its runtime runs on a second stack, and `epoll_wait` switches back to the simulator. A crash
takes the node's memory, which is why only bytes may cross the boundary, the configuration included.

## Swapping statics

Code finds statics at fixed addresses, so they must be copied in and out. The prototype copied all 8 KB at each switch, which halved
its echo rate. With k256's 31 KB table of curve points the rate fell from 459,000 datagrams a second to 100,000.

Few words ever change. We keep a list of those that have (now of their cache lines: see the last section), swap only them, and compare the rest with a mirror to notice new ones. The
comparison reads the same memory for every node, so it stays in the cache.

That does not help with the table, which every node really writes once. We looked for a general rule and found none that is safe.
Write protection can tell that a page is no longer written, but not that the simulator's uninitialised copy will never be read. Two
boots that fill a static with equal bytes do not prove it constant. So the large statics of five named curve crates are found in the
symbol table and shared, and any other large static is swapped, correctly and slowly.

The comparison runs twice for each input, because the scenario may write statics too, and a change found after the node has run could
be either's. As `memcmp` against a mirror that the swap had just written, it and the swap took 14% of the echo storm. Now the mirror is
never written: a mask hides the tracked words, and lines that began as zero need no copy. Written as plain loops under
`target_feature`, it became gathers across lines and took 29%, so it names its vector instructions. Write protection cannot help, since
a small build's statics are two or three pages and each has a busy word. Half of those bytes were the standard library's backtrace cache and
our list of scenarios, which no node can change without ending the attempt. Leaving them out gained 4%.

## Timers

tokio names its next deadline each time it waits, rounded to a millisecond from a different starting point. Setting a simulator timer
for each would cancel and set one for nearly every datagram. We keep the old timer if it is due no more than a millisecond later, and
let the runtime ask again if it wakes too soon.

## Speed: the first design

The target was twice madsim's rate on the echo storm. With a stack for each node we reached **1.2 times** at 500 nodes, and 1.1 times in a
separate run of the full five million datagrams. These are wall seconds for a million
datagrams, as whole processes on an otherwise idle AMD EPYC virtual machine: the median and range of six interleaved runs of
[`experiments/tokio-switching`](../experiments/tokio-switching).

| Variant | 20 nodes | 500 nodes |
| --- | --- | --- |
| madsim 0.2.34, with fat LTO | 1.65 (1.61 to 1.70) | 2.89 (2.64 to 3.10) |
| As built | 1.61 (1.57 to 1.73) | 2.37 (2.23 to 2.61) |
| As built, with fat LTO | 1.41 (1.34 to 1.49) | 2.15 (2.02 to 2.37) |
| Nodes a round 512 MiB apart | 1.74 (1.65 to 2.03) | 2.47 (2.28 to 3.11) |
| Small blocks kept together | 1.59 (1.57 to 1.71) | 2.38 (2.12 to 2.76) |
| The same, prefetched at each wake | 1.69 (1.62 to 1.87) | 2.45 (2.27 to 2.71) |
| Heaps packed into huge pages | 1.61 (1.58 to 1.66) | 2.38 (2.25 to 2.78) |
| Statics not swapped at all (wrong) | 1.41 (1.35 to 1.70) | 2.17 (1.90 to 2.85) |

Three layouts aimed at cache and address-translation misses gained nothing that we could measure. We concluded that the cost was the
wake itself, and that only several datagrams for each wake could double the rate. That was wrong twice over. The ranges above are wider
than most gains worth having, and each layout removed only one of several misses that follow each other.

## Speed: the second design

Two builds run at once on one core repeat their ratio within about 2%, even on a busy machine. Sharing the cache overstates what
prefetching gains, so the total was checked with separate runs.

A memory trace under valgrind showed what a wake is: about 8,700 instructions, a third of them tokio's, and 57 lines of the node's heap on
six pages, besides its stack. There is no real system call, signal or eventfd write. Our own share could be cut in four places.

**One stack.** A waiting runtime needs under 2 KB of frames, once its builder and main future are on the heap. Its tasks write
several kilobytes below them, all cold on a stack of the node's own. So all runtimes take turns on one stack, and each node keeps a
copy of its waiting frames. A node that waits from deep inside its own code is only slower.

**Fewer frames across the switch.** Each return from a frame made before a switch is mispredicted, on both sides. The switch is now a jump
inside `epoll_wait` itself, and that, `recvfrom` and `sendto` no longer pass through the general dispatcher. `SocketAddr` was being
taken apart byte by byte at each change of family, so sockets keep addresses as integers. With the new comparison of statics, these
took the storm to about three quarters of its time.

**A learnt footprint.** Prefetching whole blocks fetches too much: the small ones alone are 216 lines. We sample a wake now and then,
compare the heap with a copy, and prefetch for every node the lines that recent samples wrote. It compares inside `recvfrom` as well,
because a task's state and most locks end a wake as they began it. Lines that are only read are missed. Trapping each access would find them,
but puts signals under the debugger.

| Lines prefetched | Count | Time, over no footprint |
| --- | --- | --- |
| Written by most wakes | 33 | 0.92 |
| The same and their neighbours | 56 | 0.92 |
| Written by one wake in ten | 61 | 0.90 |
| **Written by one wake in fifty** | 113 | 0.84 |
| The same, into the second-level cache only | 113 | 0.91 to 0.97 |

We expected the shortest list to win. The rare lines matter most, because they have left every cache and each leads to the next. A
first trial with only the common lines, in separate runs, showed 3% and nearly ended the idea.

**Nurseries.** The first 40 KiB of every private heap lie side by side in huge pages, and a crash zeroes them.
To save a third of that we also cut tokio's 1,024 events for each poll to 64, believing that an input wakes one socket. But every new
socket is ready at once, so a node that bound hundreds found most of them not yet writable, unlike in production. The cut had never been
measured alone. Side by side on one core, `echo_tokio` without it took 0.97 to 1.02 of the time, at 50 to 5,000 nodes, so it is gone.

These are times over the chosen design's, in three runs of [`experiments/tokio-switching`](../experiments/tokio-switching) on a busy AMD EPYC
virtual machine, with fat LTO.

| Variant | Time |
| --- | --- |
| The chosen design against itself | 1.00 |
| No prefetching | 1.15 to 1.18 |
| No footprint | 1.12 to 1.19 |
| Nurseries in small pages | 1.04 to 1.06 |
| Statics compared with SSE2 | 1.04 to 1.06 |

In five alternating runs there, with the simulator's own gains, madsim took 9.70 s (9.50 to 10.06), the first design 7.83 s (6.38 to 8.88)
and this one 4.27 s (4.12 to 4.36). The log hashes did not change.

A fifth of what remains is tokio's thirty or so atomic instructions for each wake. With one thread their `lock` prefixes could be patched
out, but the code under test would then not be the code that ships. Suspending a node inside its second `recvfrom` would skip the park
altogether, but we cannot know there whether another task is ready.

It matters less than the target suggests. Real discv5 nodes spend most of their time in cryptography, and 500 of them gained 3%.

## Speed: a margin

On an idle machine the second design took 3.42 s and madsim 6.81 s: 1.99 times, just short. In a profile, prefetching the footprint
took 7%, and comparing and swapping statics 10%.

**Prefetching in batches.** Over a hundred prefetches in a row stall until most have arrived. The next node's lines are now asked for sixteen
at a time, at each of the running node's socket and poller calls. That alone gained only 1 to 2%. Samples now look in at the same points, which finds
flags that are set and cleared before `recvfrom`, and gained about as much again.

**Whole lines of statics.** A line with one changed word was compared under a mask, and then swapped word by word. Now it is swapped whole and
never compared. A node's image is larger, but the two steps fell from 9% of the profile to 6%. With SSE2 alone it is no slower than before.

These are processor seconds for 1.5 million datagrams at 500 nodes, with fat LTO, in alternating runs on a shared AMD EPYC virtual machine.
The two designs that were replaced are patches in [`experiments/tokio-switching`](../experiments/tokio-switching).

| Variant | Median (range) of 8 to 12 runs |
| --- | --- |
| Before | 1.08 (1.03 to 1.13) |
| **Both changes** | 1.00 (0.95 to 1.05) |
| Batches of 24 | 1.03 (0.99 to 1.05) |
| Batches of 12, also at each reading of the clock | 1.01 (0.98 to 1.06) |
| Into the second-level cache only | 1.00 (0.95 to 1.07) |
| Lines forgotten after 16 samples, not 48 | 1.00 (0.96 to 1.02) |
| Nurseries of 56 KiB | 1.01 (0.96 to 1.06) |
| Frames and statics prefetched one event later | 1.00 (0.97 to 1.03) |
| Frames prefetched in the batches too | 0.98 (0.95 to 1.08) |
| The upper half of the frames saved only if it changed | 1.00 (0.98 to 1.04) |
| A path of its own for IPv4 in `sendto` | 1.00 (0.97 to 1.08) |

None of the other rows is clear of the noise, so none was kept. We expected more from the frames, since 12 of their 23 lines did not
change in any wake that we sampled. The two changes took 0.94 of the time at 20 nodes, and 0.86 at 5,000.

In five alternating runs of the full storm, madsim took 6.70 s (6.65 to 7.59), the second design 3.58 s (3.41 to 3.72) and this one 3.36 s
(3.20 to 3.42). Run by run, that is 1.99 to 2.22 times madsim's rate, with a median of 2.08. The log hashes did not change.

The simulator's first returns after each switch still take about 3%, probably because they are mispredicted. We found no way to
avoid them without running the simulator's loop inside `epoll_wait`.
