# FS1. A reset at an event is not seen by the calls in the rest of that turn

Status: fixed

**Found by** the developer of the fixes of [BI4](BI4-fault-at-an-event.md) and [EN1](EN1-options-in-the-rest-of-a-turn.md), a model, as what those left.

**Promise.** order.md: "The effects after that point, logged or not, have not happened yet".

**How it showed.** A node emits an event and then reads the calendar. The scenario sets that back at the event, the node sees no jump, and the run passes.
By reading, a write after `reset_connections` succeeds likewise. And during a pause at an event, a later time to live or size of a buffer applies already, and a listener ignores a dial between the very ends that the rest of the turn dials.

**Cause.** The node's code has run to the end of its turn before the scenario sees the event.

**Fix.** At first a skew that came too late for a reading of the calendar failed `checks-complete`. That could not be done for a reset, since the world could not tell a later write from the remaining segments of an earlier one.
Now a node with threads [halts at the event](../halting-at-events.md), so its later calls meet the reset or the skew, and its later options are not set yet. A plain `Node` has no sockets, and keeps the refusal, which now covers the times of its files too.

**Test.** `halts::the_rest_of_a_turn_meets_what_the_scenario_has_done` in the canaries. It failed without the fix, at an earlier row than those of resets. The case is right now.

Class: wrong pass. Trigger: rare.
