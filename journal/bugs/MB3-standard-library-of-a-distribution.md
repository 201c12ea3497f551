# MB3. With Debian's compiler, the standard library is taken for the user's code

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: wrong place.

**Cause.** It was known by the paths that rustup's compilers give it. Debian's has it in `/usr/src/rustc-1.97.1`.

**Fix.** The build asks the compiler where a function of `core` is defined, and takes that tree.

**Test.** Eleven tests of the canaries and of the executables failed under `tools/newest-system` before the fix, and pass now.
