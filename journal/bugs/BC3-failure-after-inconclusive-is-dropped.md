# BC3. A failure that arrives after its run was saved as `inconclusive` is confirmed to its worker and then dropped

Status: open

Found by a tester of the fleet, a model.

**Promise.** "An alarm is lost only if its worker's disk never comes back, or the worker dies before it has written it." The sweep exits 107 for a second copy "that has a failure which the verdict lacks", and "a mismatch that arrives after its sweep has ended is stored too" (`docs/internals/sweeps.md`).

**How it showed** (`late-failure.py`). A run always panics, with one log everywhere. Its worker is cut off, sees the failure, and writes its alarm. A slower machine reaches `--wall-limit` three times, so the verdict is `inconclusive`.
The first worker returns. The leader confirms its alarm, and the worker deletes that from its disk. A new `wait --out` exits 106, and neither its output nor `report.json` names the check. So a real bug looks like a timeout. 3 of 3.
The script makes the second machine slow by giving the run more to compute on its core.

**Control.** If the worker returns after the first of those tries, the verdict is `fail`, with exit 100 (3 of 3).

**Cause.** `StateMachine::alarm` in `crates/seedbed-fleet/src/ledger/machine/alarms.rs` answers `Repeat` and stores nothing if the verdict is `Inconclusive` or `Diverged`. `compare_repeat` in `audits.rs` skips the late `fail` too, since the first verdict is not repeatable.
By reading, `save` loses an alarm that was stored *before* the verdict in the same way, if a worker reports `inconclusive` itself, as for a search that was cut short.

Class: loss (of a failure that was seen; the sweep is not green). Trigger: one worker is cut off while the run's tries are used up on slower or smaller machines.
