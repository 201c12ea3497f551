# UB1. `init` promised a test that cargo never saw

Status: fixed

**Found by** a tester of the clients.

**How it showed.** With `autotests = false`, or another test target called `scenarios`, `init` exited 0 and `cargo test` was green without the sample.

**Cause.** `init` noticed that the target was missing, and only left out the build script.

**Fix.** It adds a `[[test]]` table in the first case, and refuses the second.

**Test.** `cargo_sees_the_sample_although_it_does_not_look_for_tests` and `a_package_in_which_the_sample_cannot_work_is_left_alone`. They were not run without the fix, but the test that they replace asserted the old behaviour.
