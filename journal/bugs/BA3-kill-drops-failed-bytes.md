# BA3. A kill at an event takes away the bytes of a failed sync, so a node that trusts them passes

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** disk.md: after a `kill`, a node's "writes stay visible and unsynced, so the next boot can read what a later loss of power takes away". After a failed sync its bytes "stay visible but never become durable".
order.md: what a crash cuts off from a turn "never happens".

**How it showed.** `kill-drops-failed-bytes.sh` scripts the classic mistake. A sync fails, and the node is killed at the event that reports it. The next boot would find the record, sync with success, acknowledge it,
and lose it with the power. But if the node would have written a log line after that event, the kill removes the record. The next boot writes it afresh, and 100 of 100 seeds pass.

**Control.** Without that log line, which the kill cuts off anyway, the run fails.

**Cause.** `Disk::end_process` in `seedbed-sim/src/disk/state.rs` undoes the rest of a turn by building the visible tree again from the durable one and the unsynced operations.
Those that any earlier failed sync gave up on are in neither.

Class: wrong pass. Trigger: a failed sync, and a scripted kill at an event that a write follows in the same turn.

**Fix.** From its first failed sync on, the disk keeps a copy of a file as the node saw it, and moves that forward as operations are settled (`disk/unwritten.rs`). Applying the failed writes again would not do, since
later writes to the same bytes may be durable already. Only such files cost more memory.

**Test.** `a_kill_takes_back_exactly_the_rest_of_the_turn_whatever_syncs_have_failed`, with 300 histories, seen to fail.
