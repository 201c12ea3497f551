# TS1. A thread that took one lock twice passed `no-deadlock` beside an idle pool

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A job of a `threadpool` with three or more workers locked its own mutex twice, and every seed passed.

**Cause.** The check only counted. Two locks were wanted and two threads idled, though both of those referred only to the lock of the pool's receiver.

**Fix.** Each wanted lock must be accounted for: an idle thread may hold it, or a thread that waits for another lock which is accounted for. Without that second clause, a pool whose workers
nest two locks would have begun to fail. The count stays as a second test, since stale words can account for any lock. Waiting threads are now searched too, but only once a node is stuck.

**Test.** The programs `beside-a-pool` and `parking-beside-rayon` in the canaries' `threads::deadlocks`, and the rule's own test in `waits.rs`.
