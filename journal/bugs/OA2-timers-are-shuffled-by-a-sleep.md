# OA2. A slow plain node's timers fire in a random order after a sleep

Status: fixed

**Found by** a tester, a model. Class: wrong failure. It came with the fix of NN1, and was in no release.

**How it showed.** Timers of 1 to 8 ms fell due while the node was at work. After a suspension they fired shuffled.

**Cause.** Waking set every timer anew. The overdue ones all got the present time, and tied by their ids.

**Fix.** Those that were due before the sleep keep their places among the inputs that wait.

**Test.** `timers_that_fell_due_before_a_sleep_keep_their_order`, which failed without the fix.
