# TB12. `cargo test` printed commands that did not work if `target` existed before cargo

Status: fixed

**Found by** a tester of the fixes.

**How it showed.** The artifact was saved in the package's own `target/`, and the command named the workspace's.

**Cause.** The target directory was found by a tag that cargo writes only in a directory that it makes.

**Fix.** It is the directory two levels above the test's `deps`, and the printed path is absolute.

**Test.** `artifacts_go_to_a_target_directory_that_cargo_did_not_make`.
