# ZF3. A burst of sweeps stopped an attempt for each newcomer

Status: fixed

**Found by** a tester of the dispatcher.

**How it showed.** Twenty sweeps of one 2 ms run each stopped twenty long attempts, although one slot would have served them all. Only time was lost.

**Cause.** Every sweep that had waited 2 s took its share at once, from the youngest attempts, which could be those of other newcomers.

**Fix.** Way is made for the oldest, and every 2 s for twice as many. No newcomer loses its share to a sweep that was waiting when it got it. A burst of 100 slow sweeps therefore waits up to 14 s for its last first slot, if no run ends and no spare slot has memory.

**Test.** `a_burst_of_quick_sweeps_stops_one_attempt_and_a_burst_of_slow_ones_is_soon_served`.
