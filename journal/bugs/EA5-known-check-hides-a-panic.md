# EA5. A check that fails at an event hides the node's panic or exit in the rest of that turn, so a sweep with a known failure passes

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong pass.

**New with 846588e8.** The build before it is right: it reports `no-panic` (or `no-escape`) and exits 100.

**Promise.** verdicts.md: a run goes on past a failed check, and a list of known failures "excuses a run only if it covers every failure". order.md: "When the scenario returns, the unfinished turn is finished".

**How it showed.** `let answer = sim.wait(event!(_))..?; sim.check("..", answer)?`, which is the plainest of scenarios. The check's failure is listed as known. The node gets a new bug: it panics (or calls `process::exit`) straight after that event. No pause, no crash, no fault. The sweep with `--known` exits 0, and without the list no report mentions the panic.

**Control.** With `run_for(Duration::ZERO)` before the check, the panic is reported and the sweep exits 100.

**Cause.** The node is still halted when the check fails, and its turn is never finished. Its code is then run only by `examine`, as a busy node, and `Apart::is_busy_after_turn` drops every failure but a deadlock or an endless loop. A fix: run a halted node out, as `run_out_before_crash` does, when the scenario's code ends by a failure.

**Fix.** Before one of the scenario's checks fails, or its own panic is recorded, the halted node's code is run out, as before a crash.

**Test.** `halts::the_end_of_the_scenario_hides_no_panic_in_the_rest_of_a_turn` in the canaries. It was not run without the fix. The tester's case is right now.
