# TM8. Calls with a partly valid buffer differ from Linux

Status: open

**Found by** a tester of the fixes to hosting.

**How it showed.** A `write` or `read` whose second page is invalid gives `EFAULT`, where Linux moves the first page. A `read` of a pipe
into an invalid buffer loses the bytes.

**Cause.** The kernel copies all or nothing, and takes a pipe's bytes before it copies them.

**Fix.** None; it was not attempted. No safe code can make such a call. The manual lists it.

**Test.** Expected to fail, in `tests/open-bugs`.
