# BC1. A run that has a known failure on one machine and passes on another leaves the sweep green, if the pass arrives between the alarm and the verdict

Status: open

Found by a tester of the fleet, a model.

**Promise.** A difference "makes the sweep exit 107. So does a second copy that arrives with a different hash" (`docs/internals/sweeps.md`).

**How it showed.** A run has a listed panic on one core and passes on any other. The core's number stands for any difference between machines. Both forms use `--audit 0`, like an unaudited run.

- `discarded-pass.py`: the first worker raises its alarm, and is slow to replay the failure. The straggler's second copy passes on another machine, and the leader confirms that report. The first then saves `fail`. The sweep prints `PASS … 2 known, 0 diverged` and exits 0. Nothing mentions the pass. 4 of 4.
- `refused-pass.py`: the first worker is killed after its alarm. The run passes on another machine, which is then lost too, and fails again on the first. The sweep prints "it passed, but in an earlier try the check `no-panic` failed, so the run is not deterministic", then `PASS`, and exits 0. 3 of 3. The manual does say that this verdict is `fail`, but that is only red if the failure is not listed.

**Controls.** If the same second copy arrives after the verdict, the sweep exits 107 (3 of 3). If the first machine stays away in the second form, it exits 106 (2 of 2).

**Cause.** A pass that follows an alarm is not kept for comparison with the verdict.

- `take_result` in `crates/seedbed-fleet/src/coordinator/leader/reports.rs` confirms it without writing anything, if `Dispatcher::discard_contradicted_pass` says so.
- `StateMachine::save` in `ledger/machine/sweeps.rs` refuses it with `PassAfterAlarm`, and only the text of an unfinished attempt is stored.

Both rely on the coming verdict being red, which a known failure is not. Keeping the pass's hash in the run's row, as `early_results` does for audits, should mend both. By reading, an unlisted failure gives 100 in place of 107.

Class: wrong pass. Trigger: a list of known failures, a run that differs between machines, and one slow machine (first form) or lost workers (second form).
