# What an event costs the simulator

`echo` has to move ten times as many datagrams a second as madsim. It moved seven times as many on an AMD EPYC with
AVX-512 (family 26): 1.00 s against 7.1 s, or 200 ns for each datagram. The same code was a fifth of larkspur's `storm`.

These are whole processes on one core, run alternately, as medians with their ranges. The quiet machine is an AMD EPYC with
AVX2 (family 25), where `echo` went from 7.3 to 12.4 times madsim's rate. The busy one is the first machine, before the
last 2% below. Its load slows madsim more than `echo`, so its 15 times flatters us. Idle, it should give about 11.

| Seconds | Quiet, before | Quiet, after | Busy, before | Busy, after |
| --- | --: | --: | --: | --: |
| madsim | | 15.5 (14.6 to 18.6) | | 11.2 (9.6 to 13.1) |
| `echo`, 500 nodes | 2.12 (1.80 to 2.29) | 1.25 (1.24 to 1.34) | 1.19 (1.05 to 1.31) | 0.75 (0.73 to 0.81) |
| `echo`, 5,000 nodes | 2.77 (2.36 to 3.01) | 1.90 (1.82 to 2.05) | 2.06 (1.85 to 2.24) | 1.32 (1.12 to 1.48) |
| `echo`, 50 nodes | 1.77 (1.64 to 2.07) | 1.44 (1.38 to 1.44) | 1.03 (0.92 to 1.10) | 0.78 (0.72 to 0.89) |

Gains in the tables below come from builds that ran at once on one core of a busy machine, and compare processor
times. They repeat within about 2%. Rows that name several changes were measured only together. No change altered a
log hash, which was checked on runs of every strategy and of twelve defects. `experiments/event-costs` keeps the losers.

## `echo`

| Change | Less time |
| --- | --: |
| A payload is written once, into its flight. Distant timers wait outside the queue. The strategy is consulted in place, not moved out of the world and back. A node's busy fields lie together. A prefetch loop's length no longer depends on the address | 26% |
| XXH3's long loop in AVX-512 | 2 to 4% |
| Fetching twelve events ahead, not eight. Fetching a timer when the node cancels it, before the world does | 5% |
| Sorting small buckets by counting. Writing a datagram field by field | 2% |
| Filing queue entries in batches | 2% |
| Not consulting the strategy before any fault is allowed. Building a node's input outside the closure that runs it | 5% |
| Fetching eight events ahead again, and the node at three, unless nodes fetch their own state | 2% |
| Comparing IPv4 addresses without making them canonical first | 2% more. Not taken |

**One copy of a payload.** Node code may only grow the simulator's buffers, since a first allocation would come from the
nodes' heap and move their addresses whenever a strategy made one more flight. That is why payloads went through the
outbox. Now a send takes a free flight and writes into its buffer. Only a flight that has never had a buffer goes the old way.
One arena for all payloads was ruled out on paper: a node reads one payload while it writes others, and safe code cannot
grow a vector that is lent out. A test in `examples/canaries` fails if a send takes a block from the nodes' heap.

**Cancelled timers.** A sixth of `echo`'s queue entries were timeouts that had been cancelled. Each was filed in a cold bucket,
sorted, and given a whole step. Removing one at its cancellation would read that cold bucket again. Instead, events
more than about 0.2 s away are appended to one list for each period, and a single entry in the queue sifts that list shortly
before it is due. The lists also take the delays, holds and workload that used to deepen the heap beyond the calendar.

**XXH3.** `twox-hash` chooses AVX2 at run time and `xxhash-rust` chooses only when compiled, so the long loop is our own, on
`fearless_simd`. A test compares it with the library at every length and vector width. It gains little, but the target's
margin is thin. If a library gains AVX-512, delete it.

**Sorting.** A bucket holds about twenty entries, and comparing them mispredicts often. Counting the later keys needs no
branch. Adding to all the counts at once, key by key, was no faster than the standard sort, because the compiler vectorised
the wrong loop. Summing one entry's count at a time took the sort from 7% of the run to under 5%.

## `storm` and `network`

| Change | Less time in `storm` |
| --- | --: |
| A link's last arrival in an open table, fetched ahead. Events read where they were decoded. Cuts found through their nodes | 1% |
| With those, events encoded straight into the outbox, and a mask that says which peers a node's holds wait for | 3% |
| Hashing the node's copy of a payload, not the flight's | 1% |
| Filing queue entries in batches. Fetching a link when the node sends, and fetching ahead for timers and steps | 3.5% |
| Fetching payloads at another moment than the rest | 1% more. Not taken |
| A smaller index for the memo | 2% more. Not taken |
| Fetching only the first 512 bytes of each node | No difference. Not taken |

`network` at 50 nodes gained 3% from the first two rows, and nothing from the fourth. At 500 nodes the fourth gave under 1%.

## Memory in `storm`

The kernel took 0.5 to 0.8 s to provide 338 MiB. Sampling every page fault with its stack showed who asked.
The later rows were measured with the first in place. Without it, the storm ends at about 280 MiB.

| Change | MiB | Time |
| --- | --: | --- |
| The heap divides a free block of 8 KiB or more before it takes fresh memory | 338 to 308 | From 1.7% more to 2.5% less. No difference once the next row was in. `echo_tokio` was 0.1 to 2% slower. Not taken |
| A sifted period's list is freed, and the pieces of `nonce-unique` fit their blocks | 308 to 250 | No difference. Taken |
| In place of fitting those pieces, classes with room for a power of two and its header | 248 | No difference. Not taken |
| Dividing only blocks of 64 KiB, with those classes | 266 | No difference. Not taken |
| Giving back only blocks of 32 MiB, not 4 | 2 less | 0.4% less. Not taken |
| `malloc` fetches the next free block | | 0.7% more. Not taken |
| Generations of 1 MiB in the memo, and no third stage of `Node::prefetch` | 20 less | No difference. Not taken |

Sifted lists used to be kept as spares for new periods. But a declared workload makes every period at the start, so no spare
was ever taken, and each period kept the room for all of its timeouts until the end.

## Wrong guesses

**That time would follow memory.** Using 60 MiB less saved 0.1 s in the kernel, and the nodes' own code lost as much. We did not
find out why.

**That hashing was bound by its vectors.** It was 18% of `echo`, and vectors of twice the width saved 4%. A hash of 1,100 bytes
is one chain of dependent steps, and its ending takes as long as its loop.

**That `echo` was waiting for its 4 MB of payloads.** After the first changes, 50 nodes, whose payloads fit in the second-level
cache, were no faster than 500. What remains is instructions and mispredicted branches, spread evenly.

**That a hot line is where the cost is.** Decoding events was 3% of `storm` and ordering links 2.6%. Both nearly left the profile, and
the run gained 1%. Their samples reappeared at the next `push`, or the next wide load of narrow stores. Stores commit in order, so
one store to a cold line holds up all that follow, and the wait is charged to whichever instruction next needs the store queue.
The gain came from finding the cold stores: each node's own scratch buffer, and the ends of the calendar's buckets. Filing
entries in batches lets those misses overlap.

## What is left

In `echo`, hashing is about a sixth (XXH3 12%, BLAKE3 4%), fetching ahead a tenth, and the node's own code a tenth.

In `storm` the simulator is still about a fifth of the run, most of it waiting for memory. The largest parts are the prefetches
themselves (3%, which stall, probably on page walks) and the memo (3%). A recall is three dependent misses, and cannot be
fetched ahead because only the node knows its key.
