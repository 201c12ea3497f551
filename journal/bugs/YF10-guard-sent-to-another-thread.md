# YF10. A guard that is sent to an idle thread was counted as its taker's

Status: fixed

**Found by** a tester of [the observing of holders](../lock-holders.md).

**How it showed.** A thread took a `parking_lot` lock, moved the guard to a thread that idled for good, and wanted the lock again. With nothing left that could wake it, the node failed `no-deadlock`.

**Cause.** Moving a guard changes nothing in the lock, so this looks the same as taking a lock twice. Searching the threads' frames for the lock, as 0.3.0 did, passes this node, but misses six of the canaries' deadlocks:
in memory, a guard is just a reference.

**Fix.** The run is `inconclusive` if the guard can have moved, and lists the threads. That takes a guard that is `Send`, as `dashmap`'s are and as the compiler says `parking_lot`'s are with its feature `send_guard`,
and an idle thread that has run since the lock was last free. Any other such node still fails.

**Test.** `a_guard_that_may_have_been_sent…` and `map-twice`, in the canaries' `threads::deadlocks`.
