# Where a storm's time goes

The goal was a `storm` (500 nodes, 5.1 million datagrams, 125,000 handshakes) no slower than madsim's unencrypted echo
storm. It was missed: the storm takes 2.3 times as long. It does keep within the 60 s and 512 MiB limits.

These are whole processes pinned to one core of an otherwise idle AMD EPYC machine with AVX2, as medians of three with
their ranges. `benches/one-run.sh` runs the same commands.

| Seconds | `baseline` | After the work below |
| --- | --: | --: |
| `storm` | not run | 38.4 (38.3 to 39.3), 459 MiB |
| madsim's echo storm | | 16.7 (16.3 to 17.5) |
| `echo`, 500 nodes | 2.90 (2.79 to 3.21) | 2.17 (2.04 to 2.59) |
| `echo`, 5,000 nodes | 6.94 (6.73 to 6.98) | 3.14 (2.82 to 3.17) |
| `network`, four seeds (the strategy also changed) | 28.3 (27.6 to 30.4) | 3.04 (2.79 to 3.31) |

Every other figure here is from a busy EPYC machine with AVX-512, usually from one run, so trust only large differences.
One later round there gave 11.3 s for madsim, 1.24 s for `echo` and 26.7 s and 488 MiB for `storm`. None of the changes
altered a log hash.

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
three such multiplications whose results all reach the wire. They are 23% of a storm, and about half of a `network` run.

`experiments/crypto-costs` times the alternatives:

| Option | Result |
| --- | --- |
| `secp256k1` 0.33 | It re-randomises its context after each key or signature: 32 µs for a public key, against 13 µs. Only `unsafe` calls avoid that, so the node uses 0.31 |
| A byte-wide table of multiples of the generator | 7.8 µs against 13. It would save a quarter of a handshake, for 512 KiB made by a build script and variable-time code. Wider windows were no better, because the table leaves the cache. Not taken |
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
| Fat LTO and one codegen unit | 0 to 7%, for slower builds. Not taken |
| The same lookups spread over ten times as long | 16% less for each datagram. Not taken, since it is hardly a storm |

## What is left

The profile is flat. Outside the curve and `memmove` (9%, mostly the first touch of cold bytes), nothing reaches 4%: finding
a session, ending a request, the checks' own tables, the memo. Removing any one miss from every request saves about 0.6%.
With 60 nodes, where there are few handshakes and far less state, a datagram costs 2.9 µs against the storm's 6.6 µs.

Matching madsim would leave 8 s for everything but the curve, which is less than that small network needs. It would take
fewer handshakes or a faster curve, as well as fewer misses.
