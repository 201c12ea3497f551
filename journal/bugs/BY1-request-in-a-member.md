# BY1. A failure of `cargo test -p app --no-default-features`, typed in a member, passed as fixed if the root package is of 2018

Status: fixed

**Found by** a tester of the fixes to verdicts, a model. Class: wrong pass.

**How it showed.** With nothing edited, `--adapt` passed and the kept regression was green.

**Cause.** A recipe that names packages is compiled at the root. Under cargo's first resolver, flags of features go to the package of the current directory, so there they meant something else. Equal requests then outweighed the features that both builds saw.

**Fix.** A request that names only the package in whose directory it was typed is that package's alone, and is compiled there.
And under that resolver, a recipe with both packages and features no longer counts as equal to any, so only what the builds saw can confirm a fix. That covers files of 0.4.0 too.

**Cost.** In such a workspace, a failure of a request that names other packages and features may be stale until `keep --confirm`.

**Test.** `recipes::a_package_that_is_named_in_its_own_directory_is_compiled_there`, and `equal_requests_outweigh_what_the_builds_saw_only_if…` with three such workspaces and four others. Both failed without the fix. The case has not been run again.
