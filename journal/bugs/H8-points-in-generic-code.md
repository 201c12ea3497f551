# H8. A `preempt-in` build stalled threads inside seedbed's generic code

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A shared call failed `no-escape` in 8 of 10 runs, and `blocking_sync` waited for ever in 22 of 100.

**Cause.** Generic functions are compiled in the named package, and get its points. Two of them have states in which no stall is safe.

**Fix.** `outside` and `blocking_sync` run uninterrupted. The other generic functions of the link were read for the same mistake: each
either changes the heap first, which stops points, or can be stalled anywhere. It costs nothing.

**Test.** The tester's case, which fails on the old code, is `tests/blocks`. `.ci/blocks` runs it.
