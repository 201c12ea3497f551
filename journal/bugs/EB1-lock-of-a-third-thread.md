# EB1. An endless loop at a plain `Mutex` now passes at an exit, if a thread other than the ender has the lock

Status: limit

**Found by** a tester of the fixes, a model. Class: wrong pass.

**Promise.** docs/real-code.md: a node that is busy when it is told to exit must go idle by itself, and "Being held up by another thread is not going idle". HT1 and linux.md excuse only "a semaphore, a condition, a channel or a socket".

**How it showed.** A thread locks a `std::sync::Mutex` and yields, for ever. After 50 ms the node is told to exit. It passes (exit 0) if the lock is then held by (a) `main`, which joins, or has a `thread::scope` on, the thread that calls `exit`, or (b) a third thread that tells `main` and then waits with the lock (on a channel, parked, or in a 30 s sleep). (b) passes in an executable too; (a) does not. With a loop of 3 s the 100 ms rule catches all.

**Control.** The ender has the lock itself: inconclusive (106).

**The code before 0d4728db is right:** 106 for all. A regression of 0d4728db.

**Cause** (by reading). `waits::has_work_behind_an_ender` builds edges only from `Meaning::Lock`. It leaves out `Meaning::End`, and a holder that is `Idle` counts as able to go on, although `watch_waiting_work` has just run on and the lock never came free. Work that still waits at a known lock at the end should go to the trials, whoever has the lock (mind pools that share a `Mutex<Receiver>`, which the trials acquitted before, at a cost).

**Fix.** By [the new rules](../busy-time-and-returns.md), it makes no difference who has the lock, and the loop of 50 ms is inconclusive. One of under 20 ms still passes, which is [HT1](HT1-wait-or-loop-at-an-exit.md).

**Test.** The ways "joined" and "behind a third" of `work_at_an_exit::no_way_of_exiting_hides_a_loop_or_blames_a_brief_one` in the canaries.

No case: HT1's shows what is left.
