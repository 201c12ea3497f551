# NC5. A deadlock of Go's mutexes passes if the collector runs after the stop

Status: fixed

**Found by** a tester, a model. Class: wrong pass. 0.5.0 has it too.

**How it showed.** A goroutine makes a deep call, returns, and locks a mutex twice. Another allocates. The run passed 3 times of 3.

**Cause.** A wait was named by a digest of its stack, without the words that point into that stack. The collector shrinks a stack by moving it, and leaves
dead pointers to the old place. Those then entered the digest, so the wait seemed to have ended.

**Fix.** Nothing is left out of the digest any more. A waiter has run only if its stack has changed between two looks while it stayed in one place. A stack that has moved shows nothing.
The collector only halves a stack, so it cannot bring one back to its place.

Naming a wait by its goroutine and return addresses alone would be as safe, but every goroutine at a busy lock would seem to wait for good.

**Test.** `a_goroutines_wait_does_not_end_when_the_collector_moves_its_stack`. Its three deadlocks passed before the fix.
