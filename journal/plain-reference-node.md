# A reference node that one can copy

## The problem

To make its `storm` as fast as madsim's echo storm, the reference node had gained its own AES-GCM in two vector widths, its own
secp256k1 arithmetic, scratch buffers shared between nodes, and containers laid out for the cache. The curve arithmetic worked only
because every node put its secret key into the memo. A user's node gained nothing from any of it, and should have copied none of it.
An adapter for a real implementation also had to depend on the example, for its codec.

We withdrew that target. What remains is that a `storm` must take under 60 s on one quiet core.
[experiments/tuned-reference-node](../experiments/tuned-reference-node/README.md) lists each removed design and what it bought.

## What we chose

| Question | Choice | Why |
| --- | --- | --- |
| Where the codec lives | The optional `seedbed-discv5` crate, with packets and records that own their bytes | Callers need no scratch buffers, and adapters need no example |
| AES-GCM | `ring` | [Measured earlier](cost-of-cryptography.md) at 257 to 299 ns a message, against 274 to 428 for `aes-gcm`. `aws-lc-rs` would save about 50 ns a message, half a second of a storm, for a large C build |
| Masking | `aes` and `ctr` | They are the usual choice, and masking was a small part of the profile |
| The curve | libsecp256k1 | It was already what the node used on real UDP |
| What nodes share | Whether a record's signature is valid, and whether a handshake's is | Both are functions of public bytes. A storm relays 500 records 14 million times, so the first cannot be done without |
| Session keys in the memo | No longer | The recipient of a handshake now does its own key agreement |
| Records | Plain values, without `Rc` | Without the pool, each node has its own copies anyway |

`Context::recall` and `Context::shared_symmetric` then had no user outside a test, and were removed. `supply` stays: the signer of a
handshake uses it. No hand-tuned piece remains in the node.

## The logs did not change

We compared the node before and after on 1,000 runs of `network` with 5 to 20 nodes: 520 seeds of the correct node, and 15 seeds of
each of the 32 defects, of which 343 runs fail. Every log hash and outcome was equal. So were the hashes of eight runs with 50 nodes,
and of one `storm` (5,176,708 datagrams).

Three things differ only on input that no run produces:

- A FINDNODE or NODES message with an item that is not valid RLP is now refused whole. Before, it was read up to that item.
- A repeated part is recognised by a digest of its records, and no longer by eight bytes of each signature.
- Nodes are ordered by all 256 bits of their distance, and no longer by the first 48 or 128.

## The price

These are processor seconds on an AMD EPYC machine with 32 cores and a load average between 40 and 85. The load makes a storm several
times slower than on a quiet core, and it varied between the runs, so only the ratios mean much. Builds are `--release` unless marked.

| Runs | Before | After | Ratio |
| --- | --: | --: | --: |
| `network`, 5 to 20 nodes, 520 seeds | 85 | 202 | 2.4 |
| `network`, 50 nodes, 8 seeds, both builds at once | 7.1 | 17.8 | 2.5 |
| `storm`, seed 0 | 69 | 110 | 1.6 |
| Its memory, in MiB | 311 | 497 | 1.6 |

Since the logs are equal, a defect is caught after the same number of runs as before. We guessed that a catch would cost 2.5 times as
much. Measured side by side with `benches/catch`, under `guided` at 50 nodes with three trials for each of the 32 defects, the geometric
mean rose from 0.12 to 0.20 core-seconds, or 1.7 times. That compares c1a6108 with c5bec9d, so it includes the plain checks.

The whole clean-up was then timed on an otherwise idle family 25 machine with a busy host, in three alternating rounds of `seedbed run`'s
build. The logs had the same hashes wherever both finished.

| Processor seconds | c1a6108 | 0d1e664 |
| --- | --- | --- |
| `network`, 50 nodes, four seeds | 3.4, 3.2, 3.2 | 6.8, 7.0, 9.5 |
| `network`, 500 nodes | 11.4, 11.5, 10.9 | 22.7, 24.4, 25.3 |
| `storm` | 47.1, 49.2, 50.3 | Over the 90 s limit each time |
| `echo` | 3.8, 3.8, 4.4 | 3.7, 4.2, 5.8 |
| `echo_tokio` | 12.9, 14.2, 15.8 | 13.9, 14.2, 18.2 |
| madsim's echo, in the same round | 20.8, 18.6, 18.9 | 16.1, 19.3, 17.5 |

**So the storm misses its 60 s.** We had expected about 24 s from library cryptography alone, but that estimate kept the secret keys in
the memo. It also missed that the storm had already gone from about 15 s on such a machine to 48 s before this change, through assertions,
a heap for each node, and the end of prefetching. In a profile of its first 12 virtual seconds, libsecp256k1 has about a third of the
samples, and the allocator 13%, which we take to be cold memory. Nothing else has more than 5%. Each node's heap lies in small pages,
16 GiB from the next, so we suspect misses in address translation too. [Stripes of huge pages](heap-stripes.md) then gained at most a tenth.
The next things to try are handling a node's near inputs in a row, and sharing key agreement outside the node.

## A wrong guess

We expected key agreement to dominate the plain node's `storm`. In a profile of the first plain version, on that busy machine,
libsecp256k1 had 16% of the samples. `malloc` alone had 15%, nearly all of it waiting for the free list of one of 500 cold heaps, and
searching B-trees and comparing their 32-byte keys had 8%.

So the second version keeps sessions in a `HashMap`, compares distances as two `u128`s, and allocates a few buffers less for each
datagram. We did not time these changes alone. The first version, built with assertions, took 130 s and 367 MiB, so the `HashMap`
probably costs about 130 MiB. We left the other allocations, because avoiding them is what had made the node hard to read.
