# Comparing processors

## The problem

We promise one log hash on any machine. We had compared 47,000 reruns across 1,000 machines, but every one was AMD family 26
with AVX-512. Disassembling the three example builds shows who asks `cpuid`: aes, polyval, sha2, keccak, chacha20, blake3,
curve25519-dalek, ring, `libm` and the standard library, and glibc does too. None of their other paths had ever run under the
seal. We could not get a real machine of another kind.

## Options

| Option | What it changes | Why not |
| --- | --- | --- |
| `GLIBC_TUNABLES` to hide features | glibc's choices | A test does this already. Rust code asks `cpuid` itself, so it missed the first defect below |
| Trapping `cpuid` and answering it ourselves | Every library's choice | The instructions still work, so a missing check goes unseen. Signal frames keep their size |
| QEMU's user mode, or valgrind | Choices and instructions | They stand between the build and the kernel, where the seal's traps are. That tests another seal |
| **QEMU's system mode, in software** (chosen) | The vendor, caches, instruction sets and XSAVE area, and the kernel | About 20 times slower |

Only the first and the last were built. In the guest all three guards are active. We checked that the emulator refuses what a
model lacks: of twelve instructions from SSSE3 to AVX-512, `qemu64` refused all, and `Haswell` just those of ADX, SHA, VAES and
AVX-512. A signal frame needs 3,376 bytes here, 1,776 on `Haswell` and 1,440 on `qemu64`.

Each guest has one core, a script, and an initramfs with the builds. Results leave by a serial port. That needs no kernel
modules, disk image or shared folder, and boots in a few seconds. Real machines run the same script, which only calls
`seedbed run`. A fleet with emulated workers and `--audit 100` would need a network, and could audit a run on the same kind.

We compare checksums and not only log hashes. A checksum covers the shrunk schedule, which depends on the many attempts
that led to it, and the line that an escape names.

## What we expected, and did not find

| Suspect | Why it was harmless |
| --- | --- |
| Signal frames and lazy binding, whose size follows XSAVE | They lie below the node's frames and are gone when it resumes. Escapes name the same line |
| ahash with and without AES-NI | It chooses when it is compiled |
| Allocations sized by the processor's features | No example's traffic changed. The heap is the seal's, so glibc's thresholds play no part |
| `rcpps`, `rsqrtps` and x87 functions | No build contains one. An emulator could not have judged them |

The first 156 runs agreed on all three kinds. That said little about code that no example calls, so we wrote a throwaway node
that digests 32 floating-point operations, in both widths, over edge cases, and prints what it can learn of its machine.

## What we found

**`mul_add` depended on FMA.** The seal left `fma` alone because IEEE 754 defines it exactly. Without the instruction, Rust
1.95's runtime uses a routine that rounds some subnormal `f32` results twice, as does `libm` 0.2.16: `0x97000800 × 0x1cfff001 +
0x00010002` gave `0x00010002` and not `0x00010001`. Both widths also returned other NaNs. The seal now defines both, with one NaN.
Forcing `libm`'s routine everywhere would have repeated, but would have given every test in the executable the wrong answer.
Against the instruction, on 500 million inputs with sparse and dense mantissas and nearby exponents:

| Routine | Results that differ, NaNs aside |
| --- | --- |
| `libm`'s `fmaf` | 50 |
| Ours, which rounds the `f64` sum to odd | 0 |
| `libm`'s `fma`, which we kept | 0 |

Operations on two NaNs, even addition, also differed between the real processor and both emulated ones, which agreed with each
other. The instruction set defines that result, so we put it down to QEMU 7.2. A node that sends such a NaN's bits would be a false alarm.

**Map order depended on the release of glibc.** This is no matter of processors, but a guest's libraries are easy to swap. We had
fixed the address of the server thread's stack, and thought that this fixed everything on it. glibc first puts its own record of the
thread there, and its own thread-locals. foldhash takes its global seed from a stack address, so plain nodes' maps moved with them.
A failure from CI would then not have replayed on a laptop with another distribution. The record and the server's first frame now
each start at a round address. Of 58 canary runs, these differed from glibc 2.36's:

| glibc | Its record of a thread | Before | After |
| --- | --- | --- | --- |
| 2.34 | 2,496 bytes | 14: map order, and thread-locals' addresses | 0 |
| 2.39 | 2,368, as in 2.36 | 0 | 0 |
| 2.41 | 2,368, with other thread-locals | 4: map order | 0 |

A test now enlarges glibc's thread-local area by a tunable, and failed before the fix. No tunable changes the record's size, so
that half was checked only by these runs.

**`sched_getcpu` gave the real core.** glibc answers it from memory, so no trap saw it. It now gives 0.

## All 40,000

On 194 one-core machines, every run gave the same outcome, log hash and checksum natively, on `Haswell` and on `qemu64`. 2,719 were
failures, so their shrunk schedules agreed too. Shards took from 8 to over 15 minutes, and the four slowest `qemu64` ones were run again on one
larger machine. We waited for the slowest machine while the rest stood idle; smaller shards from a queue would have been quicker.

## What we left

`cpuid`, `getauxval` and `sysconf`'s cache sizes still tell the truth. Hiding `cpuid` would put every build on its slowest paths, and
few kernels and processors can trap it. The `processor` canary sends it, and CI requires that the comparison notices.

A real Intel machine remains untried. What only silicon decides, such as approximate instructions and undefined flags, is outside
this evidence.
