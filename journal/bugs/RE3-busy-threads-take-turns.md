# RE3. Threads that are busy in turn are taken for an endless loop

Status: fixed

**Found by** two threads that each watch the clock for 5 ms and then sleep for 2 ms. The node fails `no-escape`, "without ever waiting", in any scenario of over 175 ms. With one such thread it passes.

**Cause.** A loop's length is counted since the whole node was last idle, and one of the two is always busy.

**Fix.** Each thread's loop is counted since it last waited for a time or an input. A thread that another wakes takes the later of their two starts. Starting afresh at every wait would pass two threads that only wake each other, and never doing so would fail the workers of a producer that sleeps. The pauses still follow from the whole node's calls, so stored runs keep their times.

**Test.** `busy_loops::threads_that_are_busy_in_turn_are_in_no_endless_loop` and `threads_that_only_wake_each_other_are_in_an_endless_loop` in the canaries.
