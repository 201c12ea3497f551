# DG2. A pause, or a slow shutdown, hides an endless loop from an exit

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A thread yields for 5 s. The node is paused for a second, resumed and told to exit, and passes. So it did if the signal ended the loop, and the node then drained for a second.

**Cause.** An exit was judged by the last two seconds of the virtual clock, which runs on in a pause, a sleep and a stall.

**Fix.** Busy time grows old by a clock of the node's own, which stands still through those. An exit is also judged as if it had come with the order that may have caused it. See [the decision](../loops-under-faults.md).

**Test.** The table in `loops_under_faults`, and `no_drawn_fault_hides_a_loop`. Every row failed without the fix.

**Cost.** A correct node that is over the bound within two seconds before it is told to end has no answer, however long it then drains.
