# AL2. An edited program is not compiled again

Status: fixed

**Found by** a tester of executables.

**How it showed.** A build script compiled `node.c` and packed it. After `node.c` was broken, the old program passed.

**Cause.** `pack` names its sources to cargo, and naming any path turns off cargo's watch over the whole package.

**Fix.** `pack` also names each entry of the package's directory, apart from hidden ones and those of builds. Doing so only when a source lies in `OUT_DIR` would miss
a script that runs `make` in the package. So an edit of a test now runs the script again, as it would without `pack`. A new file at the top of the package is
noticed with the first edit of an old one.

**Test.** `the_whole_package_is_watched_but_not_what_cargo_builds_in_it` tests the new list, so it could not be run without the fix. The tester's script, which builds, edits and builds again, now passes.
