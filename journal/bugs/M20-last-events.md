# M20. A real node lost the events of its last turn

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A peer had the acknowledgement, and the event was never delivered.

**Cause.** `stop` returned before the events were drained.

**Fix.** It drains them first.

**Test.** `the_events_of_the_turn_that_takes_the_stop_are_delivered`. It cannot force the two inputs into one turn, so it can miss the bug.
The tester's case fails on 4d099a0; this test was not run against that code.
