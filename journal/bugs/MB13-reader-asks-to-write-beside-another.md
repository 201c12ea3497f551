# MB13. A reader of glibc's lock that asks to write passes, if another reader idles

Status: fixed

**Found by** drawn programs. Class: wrong pass.

**Cause.** A reader counts itself in before it waits, so no waiting thread was taken for a holder. That is wrong for one that waits to write.

**Fix.** A writer waits for every thread that has counted itself in.

**Test.** `drawn_deadlocks::c_gets_no_wrong_answer` in `examples/executables`, which failed before the fix. Linked nodes had the same rule, and `c-beside-a-reader` among the canaries is their case.
