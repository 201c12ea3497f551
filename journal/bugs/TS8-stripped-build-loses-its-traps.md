# TS8. A stripped build lost the traps for `cpuid`, `rdrand` and `spin_loop`, and did not say so

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** With `strip = true`, a node that asks before it uses `rdrand` was `diverged`, and one that spins for another thread was `inconclusive`.

**Cause.** The instructions are found by decoding each function, and the functions came from the symbol table.

**Fix.** Without one they come from the unwinder's table, which stripping keeps. That table is not used always, since some assembly has symbols and no entry there.
`no-deadlock` tells a lock from a channel only by a function's name, so it still cannot see locks in such a build. The build now says that it is stripped, and the runner warns of that. Making every
stuck node `inconclusive` was rejected, because a node that has finished its work is stuck too.

That left a wrong pass, and has been reversed. A run of a stripped build that would pass is now `inconclusive` if a node was stuck with a thread on a futex. A node that listens or has a timer
is never stuck, so this affects fewer runs than refusing all stripped builds with threads would.

**Test.** `processor::a_stripped_build_has_the_same_traps_and_says_what_it_lacks` in the canaries. It was not run without the fix; the tester's case failed.
