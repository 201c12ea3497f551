# AA8. A shared library's statics are common to all nodes, and outlive a crash

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** A node that keeps its counter only in a C library's static passed 20 of 20 runs with a restart. Linked statically, it failed.

**Cause.** Only the executable's statics were swapped.

**Fix.** `seal/memory/libraries.rs` adds those of each library that the build is linked with, apart from the runtime of C and C++, on which the simulator runs too.
Swapping them as the server has them would not do: they point to what constructors have allocated, which all boots would then change and free. So they are
saved from `.preinit_array`, and each boot runs the constructors itself, a library's after those that it needs. Its exit handlers now run too.

At first it took preloaded libraries too. An existing test showed that those are the machine's: one read a variable that no node has.

Each boot costs those constructors, and each turn compares those statics. What a library allocates stays on the C library's heap until the attempt ends, out of any later boot's reach.

**Test.** `every_boot_constructs_statics_of_its_own`. Its first form, which preloaded the same libraries, failed without the fix.
