# FV1. A regression whose features are unknown is green if cargo shows no features in the workspace

Status: open

**Found by** the author of [BJ1](BJ1-alias-forgets-features.md)'s fix, a model.

**How it showed.** A failure was found by `cargo t --features store/fast`, and kept. Its test passes on a machine without cargo, as in one of nextest's archives. By reading, so it does if the feature is only a downloaded crate's.

**Cause.** Only cargo can say that features exist, and it is asked only about the workspace's members.

**Fix.** None was tried. A build would have to record the features of all its crates.

**Test.** Expected to fail: `tests/open-bugs/FV1/no-cargo-to-ask.sh`.
