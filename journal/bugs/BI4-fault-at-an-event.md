# BI4. `fill_disk` or failing sends at an event miss the very write or send that follows, so a node that panics on the error passes

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong pass.

**Promise.** order.md: "An action takes effect before the next line", and "The effects after that point, logged or not, have not happened yet, even if only a timer or a write is left". It lists `fill_disk` among the actions that "happen at the very point where the scenario stands". P137, P165, P384.

**How it showed.** In a timer's turn Ada emits an event, and then unwraps a write of a new file and a `send_to`. The scenario waits for the event and calls `fill_disk`, or `impair(FailedSends)`.
Both calls succeed, and 10 of 10 seeds pass with each fault. The log contradicts itself:

```text
5  1.000000s  ada         now has sends that fail with ENETUNREACH
6  1.000000s  ada -> bob  datagram sent
9  1.023764s  ada -> bob  datagram delivered
```

**Control.** With the fault 1 ms earlier, 10 of 10 fail `no-panic`.

**Cause,** by reading. The node's code has run to the end of its turn before the scenario sees the event, with the old `full_until` and send error. `Sim::disturb_disk` and `impair` use `act`, which leaves the turn unfinished, and nothing says that the rest of it has escaped.

**Fix.** A turn notes after which effect it last relied on the disk's space, its contents or the error of sends. An action that would change such a call in the rest of the turn fails `checks-complete`, and says how to finish the turn first.
Executing the attempt again, with the fault known beforehand, was weighed and not built: a node that then panics ends the run before the line that caused the fault. A skew and a reset are [FS1](FS1-rest-of-a-turn-has-run.md).

**Test.** `rest_of_turn::an_action_is_refused_if_the_call_that_it_should_change_has_been_answered` in the canaries, which failed before the fix. The tester's case is right now.
