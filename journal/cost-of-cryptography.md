# The cost of the reference node's cryptography

After the work in [reference-node-speed.md](reference-node-speed.md), cryptography was still over a quarter of a `storm`.
It had to stay real, bit for bit the same on the wire, and constant-time on real UDP. No change here altered a log hash.

Figures are from one busy AMD EPYC machine with AVX-512, unless marked as family 25.
Builds that are compared ran at once on one core, which slows them all alike. `experiments/crypto-costs` has the commands
and the options that lost.

| Seconds in one profiled `storm` | Before | After |
| --- | --: | --: |
| Masking, sealing and opening 5.1 million datagrams | 3.10 | 1.42 |
| Multiples of the generator, three for each of 125,791 handshakes | 1.49 | 0.51 |
| Inversions, three for each | 1.39 | 0.30 |
| SHA-256 | 0.40 | 0.39 |

| Seconds of user time, with only these changes | Before | After | After, with the AVX-512 paths switched off |
| --- | --: | --: | --: |
| `storm`, seeds 1, 2 and 3 | 23.4, 22.1, 22.9 | 19.2, 17.8, 18.3 | 22.3, 21.0, 21.5 |
| `network` at 50 nodes, three sets of 16 seeds | 7.8, 6.8, 7.5 | 5.7, 4.7, 5.5 | 6.7, 5.7, 6.5 |
| `network` at 500 nodes, two seeds | 13.2 | 10.6 | 11.7 |

## AES-GCM: every library is built for long messages

Nearly every datagram is under another key than the last. An expanded key is 300 to 500 bytes, and a storm has half a
million keys in use at the two ends, so keeping them would trade arithmetic for cache misses. What counts is the cost of
one short message with its set-up.

| Nanoseconds to seal under a new key, with a 71-byte header | 24 bytes | 570 bytes |
| --- | --: | --: |
| `ring` 0.17, as before | 257 | 299 |
| `aws-lc-rs` 1.20 | 202 | 248 |
| `aes-gcm` 0.11 | 274 | 428 |
| `graviola` 0.4, which also refuses processors without AVX2 | 365 | 422 |
| `rscrypto` 0.9 (the cause was not looked for) | 3,120 | 3,220 |
| The node's own, in AVX-512 | 89 | 125 |

The expectation was that a library with a newer vector back end would win. But 24 times the bytes cost `ring` only a sixth
more: its time goes on tables and on a separate call for each ragged end. `aws-lc-rs` would have saved a fifth, for a
large C build. The node's own needs four powers of the hash key, and takes a ragged end in the same step as a whole
vector. Writing a cipher is a risk, so `ring` stays as the path for processors without vector AES, and as the oracle
of a test that covers every length of datagram.

| Also tried | Result |
| --- | --- |
| Expanding the key inside every call, which is the simplest interface | Landed first, and was a mistake. It hid a loss of over 0.5 s on processors without AVX-512, which showed only when that path was forced. Keys are again expanded once for the parts of an answer |
| Masking in one 512-bit vector | As fast as four 128-bit blocks, since either waits for ten rounds in turn. The narrow form serves every processor with AES-NI |
| A key schedule with half the latency | About 0.05 s of a storm, in two forms. It has more instructions, and they become the limit. Not taken |
| Hashing two vectors at a step | No gain: 120 ns against 121. The loop seems to be bound by the multiplier's throughput. Not taken |
| Taking the plaintext from the memo | Not built. Storing and finding 650 bytes under a 650-byte key would hash and copy more than the 100 ns that opening now takes |
| Opening out of place | Not built. The copy that it would save is 0.02 s of a storm |

The examples may hold no unsafe code, so a library has to vouch for the instructions. `archmage` does, and its macros
compile in 0.8 s where `fearless_simd` takes 5.5 s. `pulp` has safe loads of part of a vector, but in 0.22.3 the one for
bytes does not compile for AVX-512. So `part.rs` moves the two overlapping ends of a slice.

Whichever path runs, a key has the same size and nothing is allocated, so the heap does not depend on the processor.

## The curve

This part applies only where the run's memo holds the secret keys.

**Inversion: a library won.** `k256` takes 3.15 µs. A binary GCD written for the purpose was expected to take 0.4 µs, and
took 1.02. `ruint`'s general Lehmer algorithm takes 0.65 µs. One inversion cannot serve all three points, because the
signature's nonce depends on the finished ephemeral key.

**Sums in eight lanes.** A multiple of the generator is a sum of entries of a table, 32 at first. Handshakes cannot be batched, since
each draws its secret when it happens, so the lanes share one sum: each adds up a run of the terms, and then neighbours
are added. The ephemeral key and the shared point take four lanes each, and the signature takes eight. That was 162
multiplications of vectors in place of 930 of numbers, with the same formulas for both. No library was found that does this.

Lanes cannot skip a zero digit, so the digits had to be shifted. From 1 to 256 would not do: 256 in one place equals 1 in
the next, and the formulas cannot add a point to itself. They ran from 2 to 257, until [odd digits](#without-avx-512) replaced them.

| Also tried | Result |
| --- | --- |
| Keeping the vector multiplication out of line, for less code | No difference |
| Signed 11-bit windows | Put off, since they save only 30 of the 162 multiplications, for a table three times the size. They paid later, without lanes |
| Supplying derived keys through the memo | Put off, since it saves only nine SHA-256 blocks for each handshake. It [paid later](shared-records.md), as one entry that replaced two |

**The storm was the wrong thing to profile for the nightly suite.** In `network`, a fifth of the time was still
libsecp256k1's, and half of that was checking handshake signatures that the memo had never seen, such as answers to a stale
challenge. With the signer's secret, the check is one multiple of the generator. Sixteen runs went from 5.18 s to 4.68 s.

## Without AVX-512

We had left those processors alone, to avoid a third path. Then a family 25 machine (AVX2, with vector AES at 256 bits) took
16.4 s for a storm against madsim's 14.6 s. With the AVX-512 paths switched off, `ring` was 18% of a storm and the sums 10%.

| Processor seconds of `storm`, on each of three cores | With AVX-512 | With it switched off |
| --- | --: | --: |
| Before | 12.44, 12.67, 12.29 | 15.76, 15.94, 15.55 |
| One AES-GCM, in 256 bits, and the new sums | 12.82, 13.07, 12.65 | |
| **Both widths, and the new sums** (chosen) | 12.51, 12.74, 12.33 | 13.11, 13.41, 12.97 |

On family 25, five alternating whole runs went from 17.9 s (17.1 to 18.7) to 15.5 s (14.2 to 16.0), with other commits' savings of memory
included. madsim took 16.6 s (14.4 to 21.0) over all ten. The storm was the faster in one pair of five before, and in all five after, though
once by only 0.2 s. That machine drifts by more than the margin.

**We expected 256 bits to replace 512.** A short message seemed to be all set-up, which is no wider than a block. But it cost 3 to 5%
of a storm in every trial, and that is most of the margin over madsim. So both stay. What treats each block alike is written once, as
a macro. The walk over a message is not shared, because masks let the wide one take a ragged end in one step.

**The sums got fewer terms.** Odd 11-bit digits with signs are never zero, so they suit lanes too. There are 24 in place of 32, and the
table grows from 0.5 MiB to 1.5 MiB, which every build carries and which does not compress. With the changes to the field below, the sums
went from 9.7% of the old storm to 7.3% of the new, or about 1.4 s to 0.85 s. In lanes the gain is 0.07 s, which a whole storm does not
show. The first version negated an even scalar modulo the order, which made 0 into 1. The test of a check that reaches infinity caught it.

| Also tried | Result |
| --- | --- |
| A product that adds whole rows, with the carry intrinsics | Taken: 12% off the sums. On family 25 it was within the noise |
| Compiling the sums a second time, with `mulx` | Taken, as one small function. We expected a fifth, and it has 28% fewer instructions. It gains 0 to 7% of the sums here, and gained 2%, 14% and 19% in three timings on family 25 |
| Aligning the stack, since the 256-bit loop reloads round keys from it | 1% slower |
| A field in four AVX2 lanes | Not built. It needs 100 multiplications of 26 bits for four products, and would be a third field |
| Affine sums that share an inversion | Not built. On paper the first level saves 96 multiplications, and its inversion costs about 65 |

## What is left

Processors without vector AES, such as Skylake and Zen 2, still use `ring`. Three inversions for each handshake are 3% of a storm.

Signing records and deriving the node key at each boot took another 7% of `network`, and [now use the memo](shared-records.md).
