# BX7. When a check looks back, `exited` holds for a return of `main` before the events of that last turn

Status: fixed

**Found by** a tester of scenarios, a model. Class: wrong pass.

**Promise.** order.md: "The event log is the only order", and a wait reads the events since the previous wait "in order". linux.md: "A wait for `exited` ends at the exit". checks.md: a window opens where its opener held.

**How it showed.** A job takes a command, emits one event and returns. The log has the event, and then `exited with status 0`. The line after `sim.command` sees them the other way round:

1. `wait(event!("error").or(exited(ada)))` gives `Second`, so a job that reported an error passes.
2. `wait(event!("done").or(exited(ada)))` gives `Second` too, so a correct job fails.
3. `never(event!(_)).after(exited(ada), ..)` fails for the event that came before the return.

**Control.** With `sim.allow_exits(None)`, all three are right.

**Cause.** `Exited::check` (`condition/exits.rs`) reads the present exit unless `has_pending_turn`. A real exit moves `latest_turn` to its own entry, in `NodeTable::crash`. `note_return` does not, so the condition holds from the entry of the turn's input. It came with BP2's fix, fcb8d6f0. By reading, a return in the boot of `sim.start` is the same.

**Fix.** `exited` holds only from the position of the exit or the return in the log. Moving `latest_turn` would have hidden the values that the last turn published.

**Test.** `returns::a_return_has_its_place_in_the_log_and_leaves_the_power_on` in the canaries. It was not run without the fix. The tester's case is right now.
