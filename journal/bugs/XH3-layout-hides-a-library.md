# XH3: Under cargo 1.100 a build script's shared library was not found

Status: fixed

**Found by** the same comparison as XH1.

**How it showed.** The build could not start, and the command said that it found no `#[seedbed::test]`.

**Cause.** Libraries were taken only from under `build/`, two directories above the executable.

**Fix.** They are taken from any directory that cargo names for linking, inside the target or build directory of `cargo metadata`.

**Test.** `a_build_takes_in_the_shared_library_of_a_build_script`.
