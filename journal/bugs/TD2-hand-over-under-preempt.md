# TD2. An adapter that hands over to a thread failed under `preempt`

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** 16 of 200 seeds failed with "went on after its `main` had returned".

**Cause.** A stall between the spawn and the return let the thread bind its socket first.

**Fix.** As for [TD1](TD1-pool-thread-as-main.md): only what the main thread has done counts.

**Test.** `returns::no_stall_undoes_the_hand_over`.
