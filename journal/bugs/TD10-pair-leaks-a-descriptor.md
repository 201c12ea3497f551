# TD10. A pair that met the limit on descriptors leaked one

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** The next `open` failed, where Linux has room.

**Cause.** The first end was kept when the second failed.

**Fix.** It is closed.

**Test.** `descriptor-limit` in `on_linux::`.
