# HL2. Idle threads still hid a deadlock

Status: fixed

**Found by** a tester, as a lead about rayon since [TJ4](TJ4-idle-pool-in-release.md). A developer reproduced it.

**How it showed.** A node that had used rayon took one lock twice, and passed `no-deadlock`. So did a node with any idle thread, if the lock was a local variable.

**Cause.** The lead blamed TJ4's fix, but by reading both causes are older. An idle thread may hold a lock if its frames refer to the lock's block, and a worker's frames are full of words that its last
job left. For a lock on a stack there was no block, so every idle thread counted.

**Fix.** A thread of rayon's whose stack has no job holds nothing. Jobs are called through a pointer, so the symbol table shows one in any build. A lock on a stack may be held by that stack's
thread, or by one whose frames refer to that stack.

Stale words in the frames of other pools still made a thread seem a holder. These rules have since been replaced by [observing the holder](../lock-holders.md).

**Test.** The programs `local-beside-idlers`, `local-beside-rayon` and `used-by-rayon` in the canaries' `threads::deadlocks`. `scoped-pool`, `rayon-job` and `rayon-caller` are correct nodes that must still pass.
