# BP4. A Rust node's main thread has no name

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong failure.

**How it showed.** `thread::current().name().unwrap()` failed a correct node.

**Cause.** The standard library names the thread whose id a real `main` has recorded, and no boot has one.

**Fix.** `seal/memory/main_thread.rs` finds that static by trying each word, and sets it before the snapshot. Starting the main thread through `thread::Builder` was rejected: it would miss plain nodes, and deepen the frames that each turn copies.

**Test.** `setup::only_the_main_thread_is_called_main`. It failed without the fix. The first case now passes.
