# ZB1. A stall let an endless loop pass

Status: fixed

**Found by** reading the fix of [YF8](YF8-stopped-in-a-loop.md).

**Cause.** A node was in a loop while one of its threads was in a pause. A stalled thread is in none, so the node counted as having left its loop, and its 10 s began again.

**Fix.** A thread that is stalled in a loop keeps that loop's counts, and its node is still spinning. The other threads start afresh meanwhile.

**Test.** `busy_loops::a_stall_does_not_end_an_endless_loop`, in the canaries.
