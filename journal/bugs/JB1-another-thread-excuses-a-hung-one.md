# JB1. A thread that waits for an input excuses another's endless loop

Status: fixed

**Found by** reading. One thread watches the clock for ever, and another waits for a command. Any scenario of under 10 s passes.

**Cause.** A loop that is under way at the end passes if it listens for an input, and any thread's listening counted.

**Fix.** Every thread that is in a loop must have listened. Otherwise the loop is run on, and the run is inconclusive unless it ends, since the listener might have ended it. A spinning loop is judged as before: it is inconclusive unless its node has ever left such a loop.

**Test.** `busy_loops::listening_excuses_no_loop` in the canaries.
