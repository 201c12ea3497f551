# H25. Six calls were neither answered as on Linux nor refused

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** Only 32 thread keys could be made. `mremap` of anonymous memory failed. A robust mutex deadlocked. A waiting `recv` lost
its socket to `close`. A mapping did not keep its file's lock. `O_DIRECT` took any alignment.

**Cause.** Each was left out of the model.

**Fix.** There are 1,024 keys, of which the values of the first 32 stay among the thread-locals, since those are compared at every turn.
`mremap` moves memory within the node's room. Robust mutexes are the C library's own again: its list of them is private to each boot, and a
thread's end marks them as Linux does. Mappings and waiting calls hold a reference to their open file. `O_DIRECT` wants whole sectors.
`seed48` seeds the node's generator.

The tester also saw, once each, that the main thread has no name in `std`, and that `/proc/uptime` stands still. Those were not followed up.

**Test.** `on_linux::`, which also runs on the real kernel, has `many-keys`, `grown-mapping`, `robust-mutex`, `closed-meanwhile`,
`lock-of-a-mapping`, `misaligned-direct` and `seed48`.
