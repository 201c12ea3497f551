# Trying what a build recognises

## The problem

A linked node's wait for a lock is told by the names of private functions, such as `lock_contended`, and its holder by the layout of a word. A wait that is not
recognised looks idle. So a new release of Rust, glibc or `parking_lot` could turn every deadlock into a pass, and nothing would say so. That happened to
executables with glibc 2.43 (MB1). CI had one release of each.

## Options

| Option | Result |
| --- | --- |
| Give no answer for any wait that is not recognised, as for executables | Not built. Optimisation inlines the waits of channels and pools into the node's own functions, so most correct nodes would need a declaration |
| A hidden scenario with a deadlock of each kind, which the runner tries first | Not built. It tries the most, but executes twice and reads the line tables at each start of a build |
| **Chosen:** a real thread of a fork waits for each of 16 things, and a signal catches it in its call | All 16 are recognised with Rust 1.95 and glibc 2.36, and with 1.97 and 2.43 |

The fork checks the layout at once: the lock must be found at its own address, and its word must differ between held and free. It leaves the backtraces to the
attempts. Their names are looked up only when a node is examined that has a thread on a futex. If a trial has failed, such a run is inconclusive.

Two things went wrong at first. With link-time optimisation, the trial of `parking_lot`'s `Once` fails, which is a true hole, and I had let that put every wait in doubt.
It now puts in doubt only a wait that is not recognised and makes the same call as the trial did. And a small test was slow in an unoptimised build. I blamed reading the symbols
for each trial, but it still took 15.6 s when they were read once. A debugger showed the list of remembered answers, which was copied and searched at each question. It is now a hash table, and the test takes 4.4 s.

`dashmap`, and releases of `parking_lot` other than 0.12 and 0.13, cannot be tried, since seedbed does not link them. The layout of a scope is checked where it is used:
a scope that is waited for and has no thread gives no answer.

`tools/newest-system` runs the tests on Debian unstable, which finds the rest before users do.
