# BH2. An endless loop that polls a lock passes if another thread sometimes sleeps under that lock

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `linux.md`: a run is inconclusive if a node "has a thread that keeps going back to work and waits only for locks", and one that "keeps yielding does not wait". JI2 and AA5 are listed as fixed.

**How it showed.** `while !*DONE.lock().unwrap() { yield_now() }` runs for 30 s, while another thread holds the lock for 2 ms in every 100. 5 of 5 runs pass. So do 2 of 2 runs of 1 s in which the loop reads the clock instead, and the lock is held once in 5 s.

**Control.** If the sleeper takes another lock, neither loop passes.

**Cause.** By reading: `hosted/waits.rs`, `workers_at_locks`, needs `busy_stretches > 0`, and a yielder never makes 10,000 calls in one stretch. So the first idle moment acquits it in `examination.rs`, `run_until_idle`. For the spinner, `Restless` is sampled only at idle moments and needs three of them in 12 s, while the other rule needs 6 s since the last. Two idle moments meet neither.

Class: wrong pass. It takes a polling loop and a lock that is held over a sleep, with no fault.

**Fix.** The kernel notes for each thread when it last worked, yielded or served a busy node. A wait for a lock then counts as rest only by [observation](../stuck-nodes.md#what-else-was-tried-or-weighed).
A stopped node whose worker has wanted a lock for under 12 s gets its timers until then.

**Test.** `stuck_nodes::neither_a_lock_nor_an_exit_hides_a_loop` in the canaries, which failed before the fix. The tester's case is right now.

**Since replaced by the fix of** BL1 and BL5.
