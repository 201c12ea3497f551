# Sharing for unmodified code

## The problem

The `discv5` crate took about 320 µs for each datagram of a storm, and 80% of that was elliptic curves, mostly each node checking records that
the others had checked already. `cx.shared` could not help, since the crate does not call it. A prototype with detours reached ten times the
rate, but it placed them in every attempt, never tested them, and returned points whose bytes depended on whether sharing was on.

## Decisions

**A jump that is lifted for each real call.** The alternative is to move the function's first instructions to a trampoline, which means decoding
them. That had refused functions in the test profile and in coverage builds. Lifting writes to a page of code twice for each miss, and the function
that does it did not show in the profile apart from what it calls. A `[patch]` of k256 would survive link-time optimisation, but needs a fork of each release.

**Hooks are in place even with sharing off.** Only their shortcuts are skipped. The real function then runs on a side heap either way, so the
node's addresses and preemption points cannot tell.

**Equal bytes by construction.** A shortcut knows a point, but not which of its projective forms k256 would have returned. We had planned to turn those
shortcuts off in builds that preempt between basic blocks. Instead the real function's result is made affine too. That costs an inversion for each
miss, and no build needs a rule of its own.

**An invalid signature gets no shortcut.** With the signer's secret, any check is one multiple of the generator, valid or not. We take the shortcut only
when that multiple has been computed already, which it has only for a valid signature. Damaged input then runs all of the library's code.

**Hooks check themselves on real inputs.** A test with examples would need the user to supply them. Comparing the 1st, 8th, 64th and so on shared result
costs a few real calls in an attempt. Ready-made hooks also have a trial in a process of its own, since k256's multiplication is private and found by
name: nothing else would notice a changed signature, or a second release of the crate.

**Results that own memory are not shared.** The prototype gained 17% by cloning decoded records. That is unsound in general, and needs every copy of a
generic function, and so a compiler flag. Decoding is 10% of the profile below.

## What it gave

Side by side with 0.1.0, the stock workload ran at 7,080 datagrams a core-second against 2,230 among 50 nodes, and 8,300 against 2,560 among 500. A short storm ran at 6,380 against 1,740.
The goals were six times 62799eb's rate in the stock workload and ten times in a
storm, and both are missed. Part of the gap is that builds now keep their assertions, and the tap reads what a node receives too.

These are shares of an 8 s sample of a 500-node storm near its third virtual second, with the curve's hooks on and the machine overloaded. Some rows overlap.

| | % |
| --- | --: |
| The tap | 25 |
| of which unmasking headers, mostly with the wrong key | up to 10 |
| of which working out whose each relayed record is | 4 |
| The allocator | 12 |
| The crate decoding records, and cloning them | 10, 5 |
| The simulator and the checks | 10 |
| Multiples of the generator | 5 |
| k256's inversions | 5 |

The tap now guesses the recipient from its address, and the example shares `id_of`. In a later profile of the stock workload the tap was 7%. The two were not timed
on their own. A hook for `to_affine` could save about 3%, and was not built. The rest is flat.

On the `discv5` crate, runs had the same hash and the same stored file with sharing on and off: 1,000 at four nodes, 30 with two worker threads and preemption,
and 20 at six nodes with every check, of which 13 failed and were shrunk.

## A wrong guess

We took a function's signature for what it receives. A test's function used only the length of its `&str`, and in one optimised build the compiler passed garbage
for the pointer, although the function's address had been taken. The hook keyed on that garbage, and every node missed. Results stayed right, since the function
ignores the same argument. We found no way to forbid this from outside the function, so the manual says to leave such an argument out of the key.
