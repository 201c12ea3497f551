# JI7. With `preempt`, two threads that wake each other for ever pass

Status: fixed

**Found by** a tester, in a scenario of 30 s.

**Cause.** A stall kept a loop's counts only if its thread had just left a pause. One that its partner had just woken had not, so the node seemed idle.

**Fix.** They are also kept once the thread's loop has made enough calls to take time.

**Test.** `busy_loops::a_stall_does_not_end_a_loop_of_two_threads` in the canaries.
