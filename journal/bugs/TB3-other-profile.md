# TB3. `--adapt` confirmed a fix of a `cargo test --release` failure on unchanged code

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A side effect inside `debug_assert!` failed only with `--release`. `--adapt` compiled with assertions, and passed.

**Cause.** One bit stood both for `--release` and for seedbed's own optimised profile.

**Fix.** The [recipe](TB2-other-features.md) has the profile, from the directory of the test's executable. A build also reports whether it lacks assertions, which decides when there is no recipe.

**Test.** `recipes::a_failure_of_cargo_test_is_tried_again_with_its_packages_features_and_profile`.
