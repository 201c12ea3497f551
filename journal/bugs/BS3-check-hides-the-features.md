# BS3. After `cargo check`, a package that is also a `cdylib` recorded no features

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. BN1's fix caused it. Class: wrong failure.

**How it showed.** A true fix of a failure that `cargo t` had found was stale.

**Cause.** Such a library's file has no suffix, and `cargo check` left a second fingerprint of its name.

**Fix.** A fingerprint that has its own `.rmeta` is not that library's. With the layout of cargo 1.100 this was not tried, and a second one would again give no digest.

**Test.** `builds_look_alike_only_if_every_crate_has_the_same_features` now runs `cargo check`. It was not run without the fix. The tester's case was run again, and passes.
