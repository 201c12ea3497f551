# BS5. `--manifest-path ../Cargo.toml` was read as the package alone

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. Class: wrong pass.

**How it showed.** A bug needed another member's feature, and passed `--adapt` with nothing edited.

**Cause.** The directory was compared without resolving `..`, and any `Cargo.lock` made a package a root.

**Fix.** The directory is resolved, and a root must have a `[workspace]`. Equal requests still outweigh digests that differ, which [BY1](BY1-request-in-a-member.md) met again.

**Test.** `recipes::the_manifest_that_cargo_was_given_decides_which_packages_it_chose`, which was added later. It failed with the fix undone. The tester's case was run again, and passes.
