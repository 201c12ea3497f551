# BY5. `--adapt` found no scenario in `src/main.rs` beside a `src/lib.rs`

Status: fixed

**Found by** a tester of the clients, a model. Class: wrong failure.

**How it showed.** `--adapt` exited 2 before and after a true fix, and `--test` did not help.

**Cause.** A package's library and program share a crate's name, and the library was always preferred.

**Fix.** Every target of that name is compiled, and the one that holds the failure's scenario is taken. That can compile one more test executable.

**Test.** `recipes::a_scenario_is_found_in_the_program_beside_a_library_of_the_same_name`, which was not run without the fix. The tester's case exited 1 before, and exits 0.
