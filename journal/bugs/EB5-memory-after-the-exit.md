# EB5. A correct node that exits is inconclusive for memory that its threads take after the exit

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**Promise.** `is_work_over`: the other threads "may need that thread, so nothing that they do here is held against them". A correct node passes.

**How it showed.** A producer sends a 1 MiB block each millisecond on a channel. The consumer takes 50, and calls `exit`. The node never holds more than a few MiB. Another thread was busy for 3 ms at its start, so the rest are run on for 12 s without the consumer: "needed more than 2048 MiB of memory", inconclusive. Any producer above 170 MiB/s will do. An executable that allocates after the exit is inconclusive too. An abort, a fault, a refused call and writes to files after the exit did no harm.

**Control.** Without the 3 ms of busy waiting it passes.

**The code before 0d4728db is wrong too** on this script (probably in its trial without the ender), so this is no plain regression. Only a contrived variant is new in 0d4728db: a thread that allocates without end once a flag is set just before `exit` passed before, and is inconclusive now.

**Cause** (by reading). The process's memory limit applies while the leftovers run. Running on should stop, and go to the trials, when the node's memory grows by much.

**Fix.** Nothing runs after an exit: see [the new rules](../busy-time-and-returns.md).

**Test.** The way "beside a producer" of `work_at_an_exit::no_way_of_exiting_hides_a_loop_or_blames_a_brief_one` in the canaries.
