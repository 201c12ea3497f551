# BV2. A signal during a pause at an event now kills a node that had blocked or handled it there

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**Caused by the fix** d1fb36a8 (BP6), for `blocks` and `handles`. `late` was wrong before too.

**Promise.** linux.md: "Masks ... work as on Linux", and "a pause acts as `SIGSTOP` and `SIGCONT` do".

**How it showed.** The scenario pauses a node at its event "begin", sends `SIGTERM`, and resumes it.

| The node | Linux | Before | Now |
| --- | --- | --- | --- |
| `blocks`: blocks `SIGTERM`, emits "begin", commits, unblocks it | commits, then dies | the same | **dies before the commit** |
| `handles`: has a handler at "begin", commits, restores `SIG_DFL` | commits | commits | **dies before the commit** |
| `late`: emits "begin", and only then installs its handler | dies | lives | **lives**, so the race of a late handler passes |

So a correct critical section is torn, and the node is blamed.

**Control.** With a sleep of 1 µs after the event, all three are as on Linux.

**Cause.** `take_waiting_input` asks `would_die_of`, which reads the kernel's masks and handlers as they are at the *end* of the interrupted turn, and `pop_waiting` applies that answer to the point of the event. A `Reliance` on the signal's disposition would at least refuse these.

**Fix.** The node now [halts at the event](../halting-at-events.md), so its masks and handlers are those of that point.

**Test.** `signals::a_signal_meets_the_mask_and_the_handler_of_the_event` in the canaries has six orders. It failed without the fix. The tester's case is right now.
