# H10. `exit` lost the node's last writes

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A file that was marked clean through a mapping, an `atexit` handler or a C stream was dirty after the exit.

**Cause.** `exit` was the bare system call. It collected no stores, and the handlers were dropped when they were registered.

**Fix.** An allowed exit runs the thread's destructors of thread-locals and the boot's handlers, flushes its streams, and collects its
stores. So does the return of `main`, and a tokio node drops its runtime first. Handlers that the runtime of C or C++ registers are dropped,
because they would destroy statics that other nodes use. It costs nothing.

**Test.** `processes::an_exit_keeps_the_last_stores_and_runs_handlers`.
