# FS1. A skew or a reset at an event is not seen by the calls in the rest of that turn

Status: open

**Found by** the developer of the fixes of [BI4](BI4-fault-at-an-event.md) and [EN1](EN1-options-in-the-rest-of-a-turn.md), a model, as what those left.

**Promise.** order.md: "The effects after that point, logged or not, have not happened yet".

**How it showed.** A node emits an event and then reads the calendar. The scenario sets that back at the event, the node sees no jump, and the run passes.
By reading, a write after `reset_connections` succeeds likewise. And during a pause at an event, a later time to live or size of a buffer applies already, and a listener ignores a dial between the very ends that the rest of the turn dials.

**Cause.** The node's code has run to the end of its turn before the scenario sees the event. Refusing the action, as for a disk, needs the kernel to report each reading of the calendar and each call on a connection. That was not tried.

**Case.** `tests/open-bugs/scenarios/skew-at-an-event.sh`.

Class: wrong pass. Trigger: rare.
