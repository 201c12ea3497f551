# HT1. At an exit, a busy wait cannot be told from a loop that is held up at something other than a known lock

Status: limit

**Found by** the developer of the fix of BT10, a model, as what that leaves. Class: wrong pass, and wrong failure. The triggers are rare.

**How it shows.** A loop takes and frees a semaphore, a condition, a channel or a socket, and yields. Another thread takes that, and exits. The run passes if the loop was never busy for 100 ms on end, or has since waited for longer than it was busy.
Conversely, a correct thread that waits busily for more than 100 ms for one that exits soon after is inconclusive, and needs `allow_busy_nodes`.

**Why no fix exists.** In both programs one thread yields until another has run, and then waits for good on a futex, while the other exits. The calls and the stacks can be the same. Only what the exiting thread would have done later differs, and it has no later.
Both other choices were built. Blaming all such work refused ordinary programs (BT10), and blaming none hid loops at plain mutexes (BL7).

**Since 0.6.0,** [the new rules](../busy-time-and-returns.md) do not ask what holds the loop up. An exit is inconclusive if it follows a second in which other threads yielded or spun for over 20 ms, so the loop of 50 ms no longer passes.
What still passes is a loop that was under that bound in the exit's second and the one before: it began just before, or has been held up since with no order to exit. A hold at a known lock [no longer excuses it](EB1-lock-of-a-third-thread.md), unless the holder idles or the node is an executable. For a loop that only makes calls the bound is 500 ms.
A bound of 2 ms catches a loop of 5 ms, and by the same measure refuses BT10's correct wait of 5 ms. `sim.set_busy_bound` chooses.

**Test.** `work_at_an_exit::no_way_of_exiting_hides_a_loop_or_blames_a_brief_one` in the canaries.

**Case.** `tests/open-bugs/HT1/short-loop-at-a-semaphore.sh`, with a loop of 15 ms.
