# AJ2. A failure that needs a `reset` shrinks to a schedule that correct code fails too

Status: fixed

**Found by** a tester of the simulated network, a model.

**How it showed.** A client turned to its backups after a reset. The shrinker removed all three, so the true fix stayed red.

**Cause.** Both guards missed the fault. One deleted it, and the other's silence lost the segment that carries it.

**Fix.** `reset` and `small_buffers` count as faults that only take something away, and a silence begins just after a fault of a connection. Such failures keep more nodes.

**Test.** `shrinking_keeps_the_nodes_that_are_needed_after_a_reset`.
