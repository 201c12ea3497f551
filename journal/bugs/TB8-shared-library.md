# TB8. A failure of a node with a shared C library did not replay

Status: fixed

**Found by** a tester of the fixes.

**How it showed.** `cargo test` failed and said "verified", but the printed `replay` could not load the library, and `run` found no scenario. With an
rpath, the kept build ran newer C code under its old digest, and diverged.

**Cause.** A build was only its executable, and was started without the search path that cargo gives to tests.

**Fix.** The libraries that build scripts compiled, and that the executable names, are copied beside it. They count towards its digest, are kept with
it, and come first in its search path. Other builds keep their digests. Refusing such builds was rejected, since `cargo test` works with them.
Libraries of the system are still not part of a build. A sweep ships only an executable, so it refuses at once and says to link statically; before, no
worker could have started it.

**Test.** `a_shared_library_that_cargo_compiled_is_part_of_its_build`.
