# EV1. Commands execute the build in a directory of results that a stranger made, with no sandbox

Status: open

**Found by** the author of [AA28](AA28-replay-has-no-sandbox.md)'s fix, which leaves it.

**How it shows.** The build beside an artifact creates a file as it starts. `seedbed replay` lets it.

**Cause.** The mark of a build that is not trusted lies in the directory, so whoever makes the directory can leave it out.

**Fix.** None was tried. It needs every kept build to be confined, with its shared libraries, and a way to trust one on a machine without Landlock.

**Test.** `tests/open-bugs/verdicts/strangers-build.sh`.
