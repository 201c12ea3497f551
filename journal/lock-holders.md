# Who holds a lock

## The problem

When nothing can wake a node and a thread wants a lock, that is a deadlock unless an idle thread holds the lock, as in a pool whose workers share a receiver. A lock does not name its holder. We guessed that a thread holds it if its frames point near it,
with exceptions for tokio's and rayon's pools. So any idle worker with an `Arc` of the node's state hid a deadlock, and a guard in a box made a correct node fail ([K10](bugs/K10-deadlock-beside-idle-threads.md), [HL2](bugs/HL2-idle-threads-hide-a-deadlock.md)).

## Options

The canaries have 20 deadlocks and 11 correct nodes that idle with a wanted lock.

| Option | Result |
| --- | --- |
| Guess from the frames | It misses 6 deadlocks, and fails 1 correct node |
| Call a guessed holder `inconclusive`, unless the scenario allows it | Not built. Each of the 11 correct nodes has only a guessed holder or none, so none would pass, and allowing it brings the wrong passes back |
| Unwind the idle threads in a fork | Their waits are compiled as calls that cannot unwind |
| **Execute the attempt again, and watch the locks** (chosen) | All 31 are right |

Threads run one at a time, so the holder is whoever changed the lock's word in its slice. The address is known only too late, but attempts repeat. The first process notes the locks, falls silent and runs on, so that one more execution serves all nodes.
The server then forks another, which skips the replies that have been sent. The runner sees one attempt.

`parking_lot` can hand a lock to a waiter without ever clearing its word, and does so now and then for fairness. Watching the word alone would blame the old holder, so each parked thread's futex and token are read around every slice, and its share moves with the lock ([YF1](bugs/YF1-idle-holder-not-seen.md)).

## Cost, and what is left

Nothing is watched unless a node is stuck with a wanted lock and an idle thread. Such an attempt is executed twice. `RUST_LOG` then prints its lines twice, and a debugger follows only the first process.

A holder that waits on a channel or a condition counts as idle, even if only the lock's waiter would ever wake it. Which thread can send cannot be seen, and the pool is the same picture. That deadlock shows as a missed wait.
