# BH6. No node can boot if a shared library's constructor starts a thread

Status: open

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `real-code.md`: a node runs "with no change to its source, its dependencies or their versions". `seal.md`, of shared libraries: "each boot runs their constructors and exit handlers, on statics of its own".

**How it showed.** A C++ library has a global object with a worker thread. A `BlockingNode` fails `no-escape` at 0 s in 3 of 3 runs: "only a `TokioNode` or a `BlockingNode` can have threads ... Start this code as `Tokio<T>`". That is before any of the adapter's code, so the advice does not apply. The node passes under 0.4.0, where the constructor ran outside the boot, so this came with the fix of AA8.

**Control.** The same object passes if it is made at the first call.

**Cause.** `seal/libc/startup.rs`, `run`, calls the constructors outside any thread of the node, and `pthread_create` in `hosted/pthread.rs` refuses when `!is_thread()`.

Class: wrong failure, with no way to green that was found short of changing the library. Linking it is enough.
