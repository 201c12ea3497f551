# BP9. A node that is paused at an event reads the clock of before the pause, so a bug of an expired lease passes

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong pass. Trigger: plain use.

**Promise.** order.md: `pause` "stops the node where it is", and the rest of its turn "happens at the time of the resumption".

**How it showed.** A node takes a lease of 1 s, emits an event, and is paused there for 5 s. Its next `Instant::now()` shows that no time has passed, so one that panics at an expired lease passes.
A UDP socket that it binds after the event gets a datagram that came during the pause. With a sleep of 1 µs after the event, both are judged rightly.

**Cause.** The node's code has run to the end of its turn before the scenario sees the event, as in [FS1](FS1-rest-of-a-turn-has-run.md).

**Fix.** A node with threads [halts wherever the scenario's wait could end](../halting-at-events.md), and its code goes on only at the resumption.

A plain `Node` cannot halt. Its `cx.now()` is now the time of its input under the real driver too, so there is nothing for it to see. If the rest of its turn has read a clock of the system, `resume` fails `checks-complete`.

**Test.** `halts::the_rest_of_a_turn_meets_what_the_scenario_has_done`, `halts::a_sleep_after_the_event_begins_at_the_resumption` and two new rows of `rest_of_turn::an_action_is_refused_if_the_call_that_it_should_change_has_been_answered` in the canaries, which
all failed without the fix. `faults::a_pause_at_a_line_shows_on_the_clock` of the executables and `the_clock_stands_during_a_turn_as_in_the_simulator` of the real driver were not run without it. The tester's case is right now.
