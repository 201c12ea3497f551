# One processor for every machine

## The problem

A node that logs its processor's features, sizes a buffer by a cache or uses `rcpps` had one hash here and another elsewhere, so its failure from CI did not replay on a laptop ([K46](bugs/K46-hash-depends-on-processor.md)).

## The profile

`cpuid` was trapped already, by replacing it in the executable. That needs no help from the kernel or the hypervisor, so it works where `cpuid` cannot be made to fault. Where the code cannot be changed, the run is refused. What remained was to choose the answers.

| Profile | Machines that refuse | Cryptography |
| --- | --- | --- |
| Plain x86-64 | None | No AES-NI or AVX2. Not measured |
| **Haswell** (chosen) | Those from before 2013, and virtual machines with a generic model | No SHA-NI, ADX, VAES or AVX-512 |
| Haswell with SHA-NI | Also Intel's servers before Ice Lake | Emulating those instructions would take a signal for each |
| The machine's own | None | Unchanged. This is `processor=native` |

These are processor seconds on an AMD family 26 with SHA-NI and AVX-512. The machine was busy, so the three variants shared one core, and that was done on three cores. All had the same log hashes.

| Run | 0.3.0 | Haswell | `native` |
| --- | --- | --- | --- |
| The `discv5` crate: `crowd`, 150 nodes, 20 s | 2.46, 2.36, 2.25 | 2.34, 2.32, 2.03 | 2.34, 2.32, 2.02 |
| The reference node: `network`, 4 seeds | 10.3, 10.4, 10.1 | 9.3, 9.7, 9.6 | 9.7, 10.0, 9.8 |

So the profile costs these runs nothing that can be measured. Their time goes to secp256k1, which asks for no feature. A node that mostly hashes would lose SHA-NI's gain, which was not measured.

The profile belongs to the build, so an artifact replays with the build beside it as before. Opting out is a parameter, which the run's file keeps.
A refusal comes before anything is executed, and a worker reports it as a build that did not start, so that the run goes to another.

`xgetbv` and `sysconf` tell the same story as `cpuid`. The size for `xsave` is 12 KiB, since the real instruction stores the machine's state whatever we list. seedbed's own comparison of statics still uses AVX-512: it asks the processor directly, as asking `std`
had left the answer in every node's statics.

## Approximate instructions

The four instructions and their AVX forms are found with the same decoder, and give the exact result, which is within their documented bound. A test compares ten forms with the real instructions on 384 numbers. Each costs a signal, so
a node that uses them in a hot loop should opt out. The x87's transcendental instructions also differ by maker. Rust emits none, and they are not trapped.
