# H4. A signal made a futex wait time out

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** `#[tokio::main]` awaiting a signal panicked in `parking_lot` with error 110, and a `Condvar` wait of 300 ms timed out
after 50.

**Cause.** A signal makes the thread repeat its call, and the futex took every repeat that was not woken for a timeout.

**Fix.** The wait keeps its deadline as other calls do, and times out only once that has passed. Absolute deadlines are kept too, so a wait
with any time limit ends with `EINTR` despite `SA_RESTART`, as on Linux. It costs nothing.

**Test.** `on_linux::` in the canaries runs three such waits in a node and on the real kernel. All three were wrong in a node before the
fix. The real kernel first disagreed too: a test does not run on its process's main thread, so the signals went elsewhere. The programs now
run in a fork.
