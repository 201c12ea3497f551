# TJ2. A `main` that returned without joining its writer passed

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** On SIGTERM a node gave its state to a writer thread and returned. 200 of 200 seeds passed, where Linux lost the write in
199 of 200 executions.

**Cause.** [M2](M2-main-returns.md)'s fix ended the process at the end of the turn, on the argument that Linux may let the other threads run
that long. But computing takes no time, so they *always* finished. A lawful order that is the only order hides every bug in the others.

**Fix.** Where an exit is allowed, the seed now chooses between the two orders.

My first fix always ended the process at once, and so made the same mistake the other way round: [H1](H1-panic-hook-exits.md)'s case, whose
thread panics just after `main` returns, began to pass. That form also failed any effect in the turn of the return where exits are not
allowed. I took that back, since such a return is no exit, and 0.2.0's manual allowed it. A scenario that tests how a node ends must signal
it or allow exits.

**Test.** `returns::a_thread_that_is_not_joined_races_with_the_exit`. Its two claims are the two orders. Its first form, which demanded the
loss, failed without the fix.
