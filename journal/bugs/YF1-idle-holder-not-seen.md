# YF1. `no-deadlock` failed correct nodes whose lock had an idle holder

Status: fixed

**Found by** a tester of [the observing of holders](../lock-holders.md).

**How it showed.** Workers that shared a receiver under a `parking_lot` mutex failed in 13 of 600 runs with stalls, and always with that crate's feature `deadlock_detection`. Threads that upgraded and downgraded
its `RwLock` failed in 14 of 100. A lock that was made and taken at once failed if its memory had held an odd byte.

**Cause.** A handoff was seen only if the heir's last wait was its futex, and moved no share. The lock's address was read at a fixed distance from that futex. And a word's history began before its block did.

**Fix.** Every thread's futex is looked at around each slice, and the share that a woken thread asked for moves to it. The distance is found by what lies there. A history starts again when its memory is allocated.

**Test.** `worked-pool`, `mixed-guards` and `gate-in-used-memory` in the canaries' `threads::deadlocks`. The feature was tried by hand, since it would change the crate for every test.
