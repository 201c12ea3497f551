# BS2. A regression that was found at a workspace's root was green under `cargo test -p`

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. BN3's fix caused it. Class: wrong pass.

**How it showed.** Another member asked for the feature that the bug needs. The two requests counted as one.

**Cause.** `cargo metadata` gives the default members of the current directory, and a test runs in its own package.

**Fix.** A request without a flag is one package's alone only if that is the only member, or is the root and has no `default-members`.

**Test.** `recipes::a_member_does_not_stand_for_the_root_of_its_workspace`, which was added later. It failed with the fix undone. The tester's case was run again, and passes.
