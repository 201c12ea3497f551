# H6. C++ objects lay on the fork server's heap

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node that ordered objects from `operator new` by address was `diverged` in 16 of 20 runs. Leaks through `new` were not
counted, and `getline` aborted on a buffer from `malloc`.

**Cause.** The executable's `malloc` and `free` were hidden, so libstdc++ and the C library used the C library's heap, and could not free a
node's block.

**Fix.** The executable has its own weak `operator new`, `strdup`, `strndup` and `memalign`. `free` and `realloc` are visible to libraries,
and tell the heaps apart by address. `realloc` of null looks at its caller, so a library still gets a block of its own.

Exporting `malloc` too was rejected. A shared library's statics are common to all nodes, and would point into a heap that a crash has
unmapped. So what a shared library's own code allocates, such as the buffer of a `std::string` that libstdc++.so grows, is still not the
node's. The manual lists those addresses among the leaks that only a repeat detects. Linking the library statically avoids it.

**Test.** `processes::no_address_or_id_of_the_real_process_reaches_a_node` and `what_cpp_allocates_is_the_nodes_memory`. `on_linux::`, which
also runs on the real kernel, has `getline-grows`.
