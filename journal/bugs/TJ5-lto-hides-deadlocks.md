# TJ5. Link-time optimisation hid a deadlock of `parking_lot`

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** With `lto = true` and `opt-level = "z"`, `seedbed run` passed two threads that took two locks in opposite orders.

**Cause.** A lock was known by the symbol of the function that waits, and that had been inlined.

**Fix.** A wait is also a lock's if any of its frames, inlined or not, lies in the library's file for that lock. I first looked for the
inlined function's name, which failed: the test's build has no frame for it, only for its caller in the same file. The answer for each
address is kept for the server's later attempts, since reading line tables is slow. A build with such optimisation and no line tables still
cannot tell, but `seedbed`'s commands always compile them in.

**Test.** `a_deadlock_is_found` in `tests/optimised`, which fails without the fix. It adds a build of about a minute to CI.
