# UB6. `sweep --package` dropped the test target of a suite that names no package

Status: fixed

**Found by** a tester of the clients, by reading.

**How it showed.** With `test = "night"` and no `package` in the suite, `sweep --package NAME` compiled the default target in its place. A scenario of the same name there would have been swept.

**Cause.** A target was kept only if both named the same package, while features were kept if the suite named none.

**Fix.** A suite without a package takes the command's.

**Test.** `a_suite_that_names_no_package_keeps_its_test_target_beside_any`. The command of db79ef47 does not name the target there.
