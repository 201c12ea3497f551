# BY3. The kept regression of a bug that needs the optimiser was green with nothing edited

Status: fixed

**Found by** a tester of the clients, a model. Class: wrong pass.

**How it showed.** A node called C code that breaks strict aliasing. `seedbed run` found the failure at level 3, and plain `cargo test`, at level 1, passed its kept regression.

**Cause.** The commands' profile inherits from `test`, and so was taken to mean the same. That is a guess, which undefined behaviour refutes.

**Fix.** The guess is deleted. Profiles must be equal, and a build records that a command compiled it, so that a test which was started by an alias knows too. A regression that passes in the test's own build is then tried in the failure's.

**Cost.** `cargo test` also compiles the commands' build if a kept regression came from one, which takes about 270 core-seconds from nothing, and tries the regression twice. Without cargo it is stale until `keep --confirm --build` names the test's executable.

**Test.** `recipes::a_regression_that_passes_in_another_kind_of_build_is_tried_in_its_own` has a row for it, which was not run without the fix. The tester's case exited 1 before, and exits 0.
`one_package_is_the_same_however_it_was_chosen` relied on the guess, so its recipes now name the profile `test`.
