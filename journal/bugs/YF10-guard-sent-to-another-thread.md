# YF10. A guard that is sent to an idle thread is still counted as its taker's

Status: limit

**Found by** a tester of [the observing of holders](../lock-holders.md).

**How it showed.** A thread took a `parking_lot` lock, moved the guard to a thread that idled for good, and wanted the lock again. With nothing left that could wake it, the node failed `no-deadlock`.

**Why it stays.** Moving a guard changes nothing in the lock, so this looks the same as taking a lock twice. Searching the threads' frames for the lock, as 0.3.0 did, passes this node, but misses six of the canaries' deadlocks.
