# BS4. The true fix of a failure that `cargo t` found at a workspace's root was stale

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. BN1's fix caused it. Class: wrong failure.

**How it showed.** Another member switched on an unrelated feature, and `--adapt` compiled the package alone.

**Cause.** A file without a request was tried with one guess.

**Fix.** If that build differs, the root's default is compiled too, and is taken if it is seen to be alike. That can cost a second build.

**Test.** `recipes::a_file_without_a_recipe_is_tried_as_the_root_compiles_it_if_its_package_alone_differs`, which was added later. It failed with the fix undone. The tester's case was run again, and passes.
