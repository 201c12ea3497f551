# AB22. Several oddities are unexplained, such as logs under `preempt` that change with the packages that cargo selects

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

Smaller oddities that were never explained.

- Under `preempt`, the same source gave other logs when cargo selected other packages (table-of-disturbances.md). So a seed from `cargo test --workspace` may not repeat under `-p`.
- `settles` reads the size of a node's heap, so a change of its maps changed a count with equal hashes (last-trims-of-the-night.md).
- With fat LTO, the hook on `k256` fails its trial, and tuning ends with an error. The cause is a guess (last-trims-of-the-night.md). A user's `release` profile can ask for that.
- A tuned build's hashes are not compared with the plain one's (tuned-builds.md), and the shipped night is tuned.
- A straggler's second copy is not compared by its digest. A new leader may not know of a machine that has left, and so may accept an audit on the run's own (what-an-audit-compares.md).
- The estimate of the time left said 20 s when 270 were left (two-nights-on-real-machines.md).
- From earlier rounds: one suite once cost a third more after 30 minutes (fleet-on-real-machines.md), and a few shrunk races of threads stay large (threads.md).

- **Class:** Wrong answer?
- **Evidence:** Several
- **What would settle it:** See the row's section

**Fixed.** A rehearsal that allocated without end used up its run's memory. It is now abandoned at the limit, and gives back what it took. `a_rehearsal_that_allocates_without_end_takes_no_memory_from_its_run` failed without the fix,
and the first case now passes. No fix was tried for the rest.

`tests/open-bugs/records/hooks-under-lto.sh` shows the hook under fat LTO.
