# BS7. `diff` and `keep` refused a copied build with libraries, although `--build` named it

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. EV1's fix caused it. Class: small.

**How it showed.** Both exited 2.

**Cause.** They started the copy beside the file first.

**Fix.** A named build with the same digest takes its place.

**Test.** `the_libraries_of_a_build_that_is_not_trusted_are_never_loaded`, which was not run without the fix. The tester's case was run again, and passes.
