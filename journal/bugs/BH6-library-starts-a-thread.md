# BH6. No node can boot if a shared library's constructor starts a thread

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `real-code.md`: a node runs "with no change to its source, its dependencies or their versions". `seal.md`, of shared libraries: "each boot runs their constructors and exit handlers, on statics of its own".

**How it showed.** A C++ library has a global object with a worker thread. A `BlockingNode` fails `no-escape` at 0 s in 3 of 3 runs: "only a `TokioNode` or a `BlockingNode` can have threads ... Start this code as `Tokio<T>`". That is before any of the adapter's code, so the advice does not apply. The node passes under 0.4.0, where the constructor ran outside the boot, so this came with the fix of AA8.

**Control.** The same object passes if it is made at the first call.

**Cause.** `seal/libc/startup.rs`, `run`, calls the constructors outside any thread of the node, and `pthread_create` in `hosted/pthread.rs` refuses when `!is_thread()`.

Class: wrong failure, with no way to green that was found short of changing the library. Linking it is enough.

**Fix.** A node with a `main` runs the constructors on its main thread, so they can start threads and wait. Every other process of the build runs them too, so `hosted/early_threads.rs`
lets such threads run there while the constructors do, and refuses a plain node that wakes one later. The real thread in the server also raced with the swap of its library's statics, so the loader now runs none of those
constructors for the server, and the scenario runs them inside the seal. A rehearsal cannot start threads, so such a build does not share its own functions, and is warned.

**Test.** `constructors_may_start_threads_and_hook_the_runtime`, with `a_plain_node_may_not_give_work_to_a_constructors_thread`. It failed without the fix. The first case now passes.

The fix caused BO3, BO6 and GH5, which are fixed.
