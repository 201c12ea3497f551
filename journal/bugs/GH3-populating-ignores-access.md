# GH3. `MADV_POPULATE_WRITE` succeeds on read-only memory

Status: fixed

**Found by** a tester of the fixes to hosting, a model, who left it as a lead. Class: wrong answer of a call.

**How it showed.** Linux gives `EINVAL`, as it does for `MADV_POPULATE_READ` on a closed page.

**Cause.** AK7's fix made both mere hints, and a mapped file's access was not looked at.

**Fix.** Anonymous pages are touched under a probe, and a mapping of a file is checked.

**Test.** The program `populated` of `on_linux`, which also runs on the real kernel. That test failed without the fix, and is the first case.
