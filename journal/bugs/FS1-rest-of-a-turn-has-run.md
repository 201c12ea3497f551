# FS1. A reset at an event is not seen by the calls in the rest of that turn

Status: open

**Found by** the developer of the fixes of [BI4](BI4-fault-at-an-event.md) and [EN1](EN1-options-in-the-rest-of-a-turn.md), a model, as what those left.

**Promise.** order.md: "The effects after that point, logged or not, have not happened yet".

**How it showed.** A node emits an event and then reads the calendar. The scenario sets that back at the event, the node sees no jump, and the run passes.
By reading, a write after `reset_connections` succeeds likewise. And during a pause at an event, a later time to live or size of a buffer applies already, and a listener ignores a dial between the very ends that the rest of the turn dials.

**Cause.** The node's code has run to the end of its turn before the scenario sees the event.

**Fix, in part.** The kernel reports each reading of the calendar, so a skew that comes too late for one fails `checks-complete`.
`rest_of_turn::an_action_is_refused_if_the_call_that_it_should_change_has_been_answered` has two rows for it. They were not run without the fix, but the first case failed before it.

**What is left.** The reset, the options, and the time that a file gets from a write after a skew. The world cannot yet tell a later write from the remaining segments of an earlier one, so the same refusal would stop every correct scenario
that resets a connection in the middle of a split reply. Staged segments would need to say which call made them.

**Case.** `tests/open-bugs/FS1/reset-at-an-event.sh`.

Class: wrong pass. Trigger: rare.
