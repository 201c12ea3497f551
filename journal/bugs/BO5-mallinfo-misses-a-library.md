# BO5. mallinfo2 misses what a shared library allocates, so its check for leaks passes (what is left of AK4)

Status: open

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**Promise.** AK4: `mallinfo` and `mallinfo2` "describe the caller's own heap". seal.md does admit that what libraries allocate "is not counted as the node's", so this may be taken as a limit.

**How it showed.** A shared library reads `mallinfo2().uordblks`, leaks 1 MB, and reads it again. It does not see the leak (3 of 3), so a check for leaks would pass. The case asserts that it is seen.

**Control.** Linux shows the leak. The node passes without that assertion.

**Cause,** by reading. `seal/memory/malloc.rs` hides `malloc` from libraries, but exports `mallinfo` and `mallinfo2` to them (`nm -D` shows it). So a library allocates on one heap, and is told of another.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BO5/mallinfo-misses-a-library.sh`.
