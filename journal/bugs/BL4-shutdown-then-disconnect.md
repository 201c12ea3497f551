# BL4. The FIN of a shutdown is lost if the socket is disconnected in the same turn

Status: fixed

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: small.

**Promise.** Calls behave as on Linux, and the effects of a turn happen in their order.

**How it showed.** A client calls `shutdown(SHUT_WR)` and then `connect(AF_UNSPEC)`. On Linux (loopback) its peer later reads 0. In seedbed it gets `ECONNRESET`.

**Control.** With a sleep of 1 us between the two calls the peer reads 0. So it does if the reset comes from a close with no lingering.

**Cause** (by reading). fefd635e stages `ShutWriting`, but `Stack::abort` still acts at once, so the connection is gone before the shutdown is applied. The earlier code was not run.

**Fix.** A disconnection first carries out a staged shutdown, whose segment takes that call's place among the staged ones.

**Test.** `tcp::turns::a_disconnection_comes_after_the_calls_before_it`. It failed without the fix. The first case now passes.
