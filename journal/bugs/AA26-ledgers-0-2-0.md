# AA26. Ledgers that 0.2.0 made differ stay different

Status: limit

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

**How it shows.** It is what [L2](L2-replicas-differ-after-upgrade.md) left. A cluster began with 0.1.0, and replaced a coordinator under 0.2.0. A large sweep was deleted, and its build submitted again while its last rows were freed. The new sweep then exists
under one leader and not under another, until it expires or is deleted. No later release makes such a difference.

**Cause.** Nothing compares the coordinators' states.

**Not fixed.** These ways were examined, and none was built.

- The states' sums differ between sound copies too, since a row keeps the bytes of the format that wrote it.
- The lists of sweeps could be compared. But replacing a follower's state with the leader's would remove saved verdicts whenever the leader is the one that refused the sweep.
- A repair that loses nothing must carry one sweep with all its rows from one coordinator into the log.

No release since 0.2.0 can make such a ledger, so the remedy is an upgrade step in the changelog: back the cluster up while a coordinator that has the sweep leads, and restore that. A restore gives every coordinator the same state.

**Test.** The expected failure `ledger/copies-stay-different.py`, which plants the difference.
