# BO6. No run concludes any more if a library's constructor must create a file

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong failure.

**Promise.** real-code.md: a node runs "with no change to its source, its dependencies or their versions". Of the scenario's constructors, seal.md names only sockets and threads as limited.

**How it showed.** A shared library opens its log for writing when it is loaded, and aborts if it cannot. 3 of 3 runs are `inconclusive`: "the scenario aborted the process". **Such a library passes at edbfad8f^**, so this came with the fix of BH6.

`std::locale::global(std::locale("C.UTF-8"))` in a constructor also passed there, and is now `inconclusive` (2 of 2, no script). Its reason misleads: "IO Safety violation: owned file descriptor already closed".

**Control.** The node can create that file at its first call, and the constructor works on Linux.

**Cause.** The scenario now runs the libraries' constructors inside the seal, and its `fopen` for writing fails.

**Fix.** The scenario has a disk of its own for its constructors, and keeps the files that they leave open. Sockets and syncs work there too, and in a plain node. The server loads `C.UTF-8` for all. A library's constructor that fails in the scenario all the same counts only if the scenario uses that library. See [the constructors of every process](../constructors-everywhere.md).

**Test.** `constructors_work_in_every_process` in `examples/executables/tests/libraries.rs`. It hung without the fix. The first case now passes. `a_process_may_not_use_what_its_constructors_could_only_seem_to_get` guards the other side.
