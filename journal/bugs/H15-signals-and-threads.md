# H15. Signals went to the wrong thread, or repeated a write

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A thread in `join` took no signal, so a worker was interrupted or nobody was. `pthread_kill` gave `ESRCH`. An interrupted
write of 100,000 bytes sent 165,536.

**Cause.** `join` is no system call here, so it was left out. A thread's record holds an id that the kernel does not know. An interrupted
call forgot its progress.

**Fix.** `join` wakes for a signal and runs its handler. `pthread_kill` asks the kernel for the thread's id. A call that has moved bytes or
messages returns their count, which also mends `recvmmsg`. It costs nothing.

**Test.** `on_linux::`, which also runs on the real kernel, has `joiner`, `sent-to-a-thread` and `long-write`.
