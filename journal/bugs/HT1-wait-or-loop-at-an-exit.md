# HT1. At an exit, a busy wait cannot be told from a loop that is held up at something other than a known lock

Status: limit

**Found by** the developer of the fix of BT10, a model, as what that leaves. Class: wrong pass, and wrong failure. The triggers are rare.

**How it shows.** A loop takes and frees a semaphore, a condition, a channel or a socket, and yields. Another thread takes that, and exits. The run passes if the loop was never busy for 100 ms on end, or has since waited for longer than it was busy.
Conversely, a correct thread that waits busily for more than 100 ms for one that exits soon after is inconclusive, and needs `allow_busy_nodes`.

**Why no fix exists.** In both programs one thread yields until another has run, and then waits for good on a futex, while the other exits. The calls and the stacks can be the same. Only what the exiting thread would have done later differs, and it has no later.
Both other choices were built. Blaming all such work refused ordinary programs (BT10), and blaming none hid loops at plain mutexes (BL7).

**Case.** `tests/open-bugs/HT1/short-loop-at-a-semaphore.sh`.
