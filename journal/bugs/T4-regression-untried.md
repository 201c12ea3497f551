# T4. A kept regression that nothing tried left the tests green

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A test target lost its only scenario, or the test had `#[ignore]`. `cargo test` was green and silent with the bug there.

**Cause.** Other targets asked only whether a crate of that name exists. `#[ignore]` went on the only test that tried the file.

**Fix.** An ignored test gets a second test for its kept regressions. For another target's files, a test asks that target's executable, which cargo has put beside its own, whether it has any
scenario. An executable that is older than its sources is not asked. Compiling the other target from inside a test was rejected, since cargo might
replace executables that are running. This costs one start of that executable for each test process, and only if its target has files.

Once a package has no scenario at all, no scenario's test is left to ask. So `keep` writes `tests/kept_regressions.rs`, whose one test asks the same of every target. A target whose scenario exists only with
the features of its failure is left to those tests. Where that file would not compile or not be found, `keep` warns and says what to change.

A check in the build script that `init` writes was weighed, and not built. Cargo does not tell a build script whether tests are being compiled, so it would break the product's own build, and watching the tests would compile the library again at each edit of one.

**Test.** `layouts::keeping_adds_a_test_that_is_red_once_no_scenario_is_left`, `layouts::a_kept_failure_whose_target_has_lost_its_last_scenario_is_red` and `kept::the_kept_failures_of_an_ignored_test_are_tried`.
