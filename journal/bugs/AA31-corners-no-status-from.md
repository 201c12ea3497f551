# AA31. Corners: a non-build outlives its command, one hung file holds a snapshot, and `accept_loss` on a retired coordinator alone does nothing

Status: open

**Found by** a reader of the project's journal of bugs and its manual, a model, in 0.4.0.

**Fixed.** A coordinator that starts on a hung file system gives its status, since it no longer measures a disk that it knows to hang. The test is
`a_coordinator_that_starts_on_a_hung_file_system_gives_its_status`. It was written with the fix, and its first form hung with that switched off.

**What remains.** No fix was built for these.

- A file that is no build, and never reads its input, outlives a command that is killed. Asking for a signal at the parent's death needs unsafe code in the runner, or a wrapper that `cargo test` lacks.
- One file that hangs on a disk that otherwise answers holds up a snapshot, and its sender's compactions. It was only read.
- `accept_loss` must be set on each empty coordinator, as the status says. [UG1](UG1-accept-loss-on-the-retired.md) shows that either other way loosens the rejoin rule.

**Test.** The expected failure `ledger/non-build-outlives-its-command.py` shows the first.
