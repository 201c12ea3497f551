# TB7. A test executable that was started without cargo skipped its kept regressions

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Started from the workspace's root, it was green and silent with the bug there.

**Cause.** Without `CARGO_MANIFEST_DIR` it looked in the current directory, and took a missing folder for an empty one.

**Fix.** It looks in the directory in which it was compiled. If that is gone, it looks in the current one, and warns if there is no folder. That cannot be red,
since an executable does not know whether its package has any regressions.

**Test.** `kept::an_executable_that_is_started_without_cargo_looks_in_its_own_package`.

**Later.** A warning left the test green with its bug there. It is now red, unless `SEEDBED_REGRESSIONS=none` says that nothing is kept.
Test: `kept::an_executable_that_cannot_find_its_package_is_red_unless_told_that_nothing_is_kept`.
