# BC5. After a restore, a resumed sweep abandons its audits at once if its second machine joins a few seconds late

Status: open

Found by a tester of the fleet, a model.

**Promise.** An audit "goes to another machine, judged by host name, and waits up to 65 s for one that is missing or benched" (`docs/internals/sweeps.md`).

**How it showed** (`resume-waits-for-no-machine.py`). Two machines work on 40 passing runs with `--audit 100`. The cluster is backed up and restored. One worker starts, `seedbed resume` is called, and the other worker starts 15 s later.
Every worker needs a new file after a restore, so they seldom start together. 26 to 30 audits are abandoned, and the sweep of correct code exits 106 for good. 3 of 3.

**Control.** If the old cluster restarts instead, with the same delay, no audit is abandoned and the sweep exits 0 (3 of 3).

**Cause,** by reading. `take_match` in `crates/seedbed-fleet/src/coordinator/leader/own_machine.rs` learns from the ledger that the sweep has had another machine, and asks `Dispatcher::expect_missing_machine` (`dispatch/mod.rs`) whether to wait.
That counts from `departed_at`, which is `None`: `resume_sweeps` in `leader/sweeps.rs` calls `hold_until` only if the leader takes over an open sweep, and a paused one is not open.
AG3 comes from the same condition. Calling `hold_until` at every takeover would mend this case only within 65 s of the election, so the wait should count from the `resume`.

Class: wrong failure. Trigger: plain use: a restore, with workers that start one after another.
