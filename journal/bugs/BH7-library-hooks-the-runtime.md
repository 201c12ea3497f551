# BH7. A shared library whose constructor sets C++'s default memory resource overflows every node's stack

Status: fixed

**Found by** a tester of stuck nodes, returns and shared libraries, a model.

**Promise.** `real-code.md`: a node runs "with no change to its source, its dependencies or their versions". `seal.md`, of shared libraries: "each boot runs their constructors and exit handlers, on statics of its own".

**How it showed.** A library has a global `std::pmr::unsynchronized_pool_resource`, and makes it the default when it is loaded. The node "overflowed its stack" at 0 s in 3 of 3 runs, at no known site. It passes under 0.4.0, so this came with the fix of AA8.

**Control.** One boot passes if the same object is made at the first call.

**Cause.** By reading: `seal/memory/libraries.rs` resets the library's statics but shares those of `libstdc++`, as the manual says. They still point to the pool that the server's constructor made, at the same address. So the boot's pool takes itself as its upstream. Other constructors that chain to a former hook of the runtime may do the same.

Class: wrong failure. Linking such a library is enough.

**Fix.** The server no longer runs the library's constructors ([BH6](BH6-library-starts-a-thread.md)), and each boot has its own copy of the statics of `libstdc++`. A build that links it compares 14 KiB more at each turn.

**Test.** `constructors_may_start_threads_and_hook_the_runtime`. It failed without the two fixes, and was not tried with only one. The first case now passes.
