# AA20. `cargo test` was green when it could not compile the target of a kept regression

Status: fixed

**Found by** a reader of the journal and the manual.

**How it showed.** The target got `required-features`, and the tests passed with the bug there.

**Cause.** Cargo's error became a warning.

**Fix.** It is red, unless the scenario exists with the features that the failure was found with. Then, like a scenario behind a `cfg`, it belongs to the tests that have those, and a note says so.

**Test.** `kept::a_kept_failure_of_another_target_is_red_unless_cargo_shows_that_it_is_tried`.
