# TJ3. Under `preempt`, a thread of the blocking pool still became the node's `main`

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** A node that gave up after `tokio::fs::read` did not exit in 5 of 2,000 seeds of 50 boots.

**Cause.** [TD1](TD1-pool-thread-as-main.md)'s rule takes a thread for a helper if `run` waited after starting it. With two stalls the read
was over before its handle was polled.

**Fix.** Where the node may exit, a thread that has tokio's name is no heir, and dropping the runtime waits for it. The runtime's
`on_thread_start` would be a plainer sign, but it allocates, which would have moved the addresses of every tokio node and made kept
regressions stale.

**Test.** `returns::a_thread_of_the_pool_delays_no_exit`, which fails without the fix.
