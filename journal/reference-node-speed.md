# Where a storm's time goes

The goal was a `storm` (500 nodes, 5.1 million datagrams, 125,000 handshakes) no slower than madsim's unencrypted echo
storm. It was missed: the storm takes 1.7 times as long. It does keep within the 60 s and 512 MiB limits.
[shared-records.md](shared-records.md) carries on from there.

These are whole processes pinned to one core of an otherwise idle AMD EPYC machine with AVX2, as medians of three with
their ranges. `benches/one-run.sh` runs the same commands. The last column's builds have link-time optimisation, as
madsim's always had. Each column was measured at a different time, and the machine drifts by a fifth.

| Seconds | `baseline` | After the first round | After the second |
| --- | --: | --: | --: |
| madsim's echo storm | | 16.7 (16.3 to 17.5) | 17.6 (14.5 to 18.3) |
| `storm` | 600, once, on a busy machine | 38.4 (38.3 to 39.3), 459 MiB | 30.0 (28.7 to 31.6), 369 MiB |
| `echo`, 500 nodes | 2.90 (2.79 to 3.21) | 2.17 (2.04 to 2.59) | 1.94 (1.77 to 1.99) |
| `echo`, 5,000 nodes | 6.94 (6.73 to 6.98) | 3.14 (2.82 to 3.17) | 2.65 (2.54 to 2.65) |
| `network`, four seeds (the strategy also changed) | 28.3 (27.6 to 30.4) | 3.04 (2.79 to 3.31) | 2.52 (2.35 to 2.52) |

Every other figure here is from a busy EPYC machine with AVX-512, usually from one run, so trust only large differences.
None of the changes altered a log hash.

## Curve operations

Without sharing, the first 200,000 datagrams of a storm took 17.9 s, and with it 1.9 s. Checking a record costs about
30 µs and a storm carries over ten million, all copies of 500.

| A handshake, in µs | Alone | Shared |
| --- | --: | --: |
| Ephemeral key | 13 | 13 |
| Initiator's key agreement | 31 | 13 |
| Signature | 18 | 18 |
| Recipient's checks of record and signature, and its key agreement | about 90 | 0 |

The recipient's work is supplied by the initiator. The initiator's own agreement is cheaper because each node supplies
its secret key: `e·B` equals `(e·b)·G`, and multiples of the generator come from libsecp256k1's tables. What remains is
three such multiplications whose results all reach the wire. They were 23% of a storm, and about half of a `network` run.

`experiments/crypto-costs` times the alternatives:

| Option | Result |
| --- | --- |
| `secp256k1` 0.33 | It re-randomises its context after each key or signature: 32 µs for a public key, against 13 µs. Only `unsafe` calls avoid that, so the node uses 0.31 |
| A byte-wide table of multiples of the generator | 7.8 µs against 13. It would save a quarter of a handshake, for 512 KiB made by a build script and variable-time code. Wider windows were no better, because the table leaves the cache. Taken in the second round, in another form |
| Reusing an ephemeral key for a while | Compatible on the wire, but no longer the specified handshake. Not tried |
| `aes-gcm` against `ring`, for one part | 414 ns against 347 ns, or 162 ns once the key is expanded. The parts of an answer now share one expansion |
| `ctr` for a header | 52 ns, against 13 ns for its four AES blocks. The node makes the counter blocks itself |

`alloy-rlp` stayed: reading items in place with it is under 1% of a storm.

## The wrong guess: that cryptography was the floor

Adding up warm timings predicted 10 to 13 s. The first storm with sharing took 38 s in a bare loop, of which cryptography
was about 10 s. The rest was waiting for memory. Five hundred nodes hold far more than any cache, the parts of one reply arrive
thousands of events apart, and so nearly every pointer followed is a miss of about 200 ns.

| Change | Effect |
| --- | --- |
| A bucket keeps a short list and its records' bytes end to end. A lookup keeps 32-byte candidates and undecoded records. Ciphers as above | Bare loop: 38 s to 26 s |
| A calendar queue in place of the binary heap, which was 29% of `echo` and 8% of `storm`. Prefetching the next events' datagrams and receivers. One memo table for each function. Forgetting idle links | `echo` 2.0 s to 1.4 s, and 8.1 s to 3.3 s at 5,000 nodes. `storm` 41 s to 34 s, and 528 MiB to 471 MiB |
| Calendar buckets as vectors, not linked lists | `echo` at 5,000 nodes 3.6 s to 2.6 s. No difference at 500 |
| Inlining three functions whose results were written in pieces and read back whole | Their stalls left the profile. The gain was below the noise |
| Fat LTO and one codegen unit | 0 to 7%, for slower builds. Used only for timed builds |
| The same lookups spread over ten times as long | 16% less for each datagram. Not taken, since it is hardly a storm |

## The second round

The profile was now flat: outside the curve and `memmove`, nothing reached 4%. Charging each sample to the source line
before it, and each `memmove` to its caller, showed about a third of a storm to be first touches of cold memory.

**Measuring came first.** The machine has no cycle counters, and identical runs on different cores differed by up to 60%.
That made link-time optimisation look like a 15% gain and slabs like 20%. Builds that run at once on *one* core suffer
the same neighbours, and then repeat within about 2%. By that method the two gains are 4% and 2%. The figures below use
it, except where they are shares of a profile. `experiments/memory-waits` has the command and the variants.

**A node fetches its state ahead.** The simulator knows which datagrams come next, but only a node knows what it will
read. `Node::prefetch` is called three, two and one events ahead, and follows one more pointer each time. It changes no
state, so it cannot change a log. Sessions became a list with a small index, because a `HashMap` cannot say where an
entry lies without waiting for it. Handling events node by node was ruled out on paper: only events within the shortest
latency may be reordered, and a node has about two of those.

**Pages matter as much as cache lines.** The heaps already asked for huge pages, and got them. Yet a load from 8 MB of
lines took 15 ns when they were packed and 90 to 160 ns when each had its own 4 KiB. The likely reason is that the host backs
the virtual machine with small pages. So small blocks are now made a slab at a time, though that recovered little.

**Constant time protects nothing in a simulation.** Where the run's memo already holds the secret keys, a handshake takes
its three points from a byte-wide table, and two of them share an inversion. A property test compares each result with
libsecp256k1's, and the sharing test compares whole logs. Real UDP has no memo and never takes this path. The first
version used `k256`'s field and gained little, since its multiplication has five limbs and is not inlined. With four
limbs the curve is about 12% of a storm, and a third of that is `k256`'s inversions.

| Change | Effect |
| --- | --- |
| Everything in this round | `storm` 36.9 s to 28.2 s, and 489 MiB to 369 MiB. 50-node `network` 2.47 s to 2.07 s |
| Of that, `Node::prefetch` | `storm` 31.1 s to 29.3 s |
| Slabs | `storm` 29.9 s to 29.3 s, which is at the limit of the method |
| Fat LTO and one codegen unit | `storm` 29.3 s to 28.2 s, `network` 2%, `echo` 1%. A build takes 40 s, so only `benches/one-run.sh` sets them |
| Sessions as a list; `nonce-unique`'s list in pieces | About 75 MiB and 45 MiB |
| The queue always shows eight events ahead, where it used to stop at each bucket's end. Sends and deliveries skip the monitors when none needs them | `echo` 1.97 s to 1.62 s |
| Separate free lists for long and short payloads, so that a long one lands on memory just read | `echo` 1.48 s to 1.43 s |
| Fetching only a payload's first 128 bytes | `echo` 21% slower, since the next send writes the rest. Not taken |
| Fetching into the second-level cache | 7% slower. Not taken |
| Twice as many calendar buckets | 3% slower. Not taken |
| Hashing a payload before copying it; fetching later; reordering `Activation`'s fields | No difference. Not taken |

## What is left

In `storm`, the largest single miss is `nonce-unique`'s map, at 3%. The checks' other tables add about 5%, and could be
fetched ahead as a node's are. Recalling 14 million records from the memo is about 7%. With 60 nodes, where there are few
handshakes and far less state, a datagram cost 2.9 µs in the first round, which is already 15 s for a storm's worth. So
removing every miss would still not match madsim: that would take less work for each datagram as well.

`echo` is at 9.1 times madsim's rate, against a target of 10. Hashing is a quarter of it, and copying a tenth.
