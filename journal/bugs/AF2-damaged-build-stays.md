# AF2. New artifacts are saved beside a damaged copy of their build

Status: fixed

**Found by** a tester of bad input and large sizes.

**How it showed.** `--out` held a cut copy of the same build. `run` and `sweep` left it, so their new artifacts did not replay.

**Cause.** `Build::keep_in` tested only the execute bit. T17 had added the digest to downloads alone.

**Fix.** It compares the digest, libraries included, and replaces a copy that differs. Every command and `cargo test` save builds through it.
It costs one hash of the build for each command, and another whenever the copy has been modified.

**Test.** `out::a_damaged_copy_of_the_build_is_replaced`.
