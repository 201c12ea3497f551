# DB4. A renamed test target took its kept regressions out of every sweep

Status: fixed

**Found by** a reviewer of the design, a model.

**How it showed.** After the test file was renamed, a suite went from 100 to 0 and named no regression.

**Cause.** The command read only the folders of its build's targets. Tests had a reader of their own, which looked at every file.

**Fix.** There is [one survey](../one-judge-of-kept-regressions.md) of the package for both. A file that nothing tries gives 106.

**Test.** `kept::a_suite_is_not_green_with_a_regression_that_no_target_tries`.

**Cost.** A suite needs cargo if the package has regressions of other targets, and compiles one whose scenario has the name of one of its own.
