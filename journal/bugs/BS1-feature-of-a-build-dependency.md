# BS1. A regression was green if a build script also used the feature that its bug needs

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. BN1's fix caused it. Class: wrong pass.

**How it showed.** `store` was also a build dependency, with `fast`. A failure of `--features store/fast` was green without that flag.

**Cause.** The digest was of a set of packages and their features, so either copy gave the same line.

**Fix.** The digest follows the tree of dependencies, so it says who uses which copy.

**Test.** A row of `builds_look_alike_only_if_every_crate_has_the_same_features`, which was not run without the fix. The tester's case was run again, and passes.
