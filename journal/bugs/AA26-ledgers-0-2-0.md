# AA26. Ledgers that 0.2.0 made differ stay different

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

**How it shows.** It is what [L2](L2-replicas-differ-after-upgrade.md) left. A cluster began with 0.1.0, and replaced a coordinator under 0.2.0. A large sweep was deleted, and its build submitted again while its last rows were freed. The new sweep then exists
under one leader and not under another, until it expires or is deleted. No later release makes such a difference.

**Cause.** Nothing compares the coordinators' states.

**Fix.** Each process compares its sweeps and their numbers of verdicts with each peer's, before it answers a read (`ledger/copies.rs`). If it lacks any, it takes that peer's state, provided that this has all of its own.
The states' sums could not be compared, since a row keeps the bytes of the format that wrote it.

**What is left.** If two copies each have verdicts that the other lacks, both log an error with the remedy, and answers still depend on which leads. Merging them would have to carry a sweep with all its rows into the log, and was not built.
A leader also answers without a sweep whose only holder it has not yet reached.

**Cost.** A list of the sweeps from each peer, at each start.

**Test.** `a_copy_that_refused_a_sweep_which_the_others_took_comes_to_hold_it`, which plants the difference. What is left is the expected failure `ledger/copies-stay-different.py`.
