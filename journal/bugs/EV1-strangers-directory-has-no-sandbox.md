# EV1. Commands execute the build in a directory of results that a stranger made, with no sandbox

Status: fixed

**Found by** the author of [AA28](AA28-replay-has-no-sandbox.md)'s fix, which leaves it.

**How it shows.** The build beside an artifact creates a file as it starts. `seedbed replay` lets it.

**Cause.** The mark of a build that is not trusted lies in the directory, so whoever makes the directory can leave it out.

**Fix.** The mark now says that a build is trusted, and holds the copy's inode and time of change, which no archive can bring along. It must belong to the user. A build that is found beside a file without one starts in the
worker's sandbox. A list of digests in the home directory was the other choice, and would have had every test write there.

The same mistake was beside it: the command that enters the sandbox was given the build's `LD_LIBRARY_PATH`, so a library beside a marked build would have run unconfined. Such a build is now refused.

**Cost.** Results that were copied, downloaded or written by 0.4.0 need Landlock, and have no `debug`, unless `SEEDBED_TRUST_BUILDS=1` is set. A build that is named with `--build` is trusted.

**Test.** `only_a_build_that_this_user_kept_in_place_starts_outside_the_sandbox` and `the_libraries_of_a_build_that_is_not_trusted_are_never_loaded`.
The case replayed results that the same user had just made, which stay trusted, so it was mended to pass them through `tar`. That exits 1 without the fix and 0 with it.
