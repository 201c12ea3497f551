# BO6. No run concludes any more if a library's constructor must create a file

Status: open

**Found by** a tester of the fixes to hosting, a model. Class: wrong failure.

**Promise.** real-code.md: a node runs "with no change to its source, its dependencies or their versions". Of the scenario's constructors, seal.md names only sockets and threads as limited.

**How it showed.** A shared library opens its log for writing when it is loaded, and aborts if it cannot. 3 of 3 runs are `inconclusive`: "the scenario aborted the process". **Such a library passes at edbfad8f^**, so this came with the fix of BH6.

`std::locale::global(std::locale("C.UTF-8"))` in a constructor also passed there, and is now `inconclusive` (2 of 2, no script). Its reason misleads: "IO Safety violation: owned file descriptor already closed".

**Control.** The node can create that file at its first call, and the constructor works on Linux.

**Cause.** The scenario now runs the libraries' constructors inside the seal, and its `fopen` for writing fails.

**Fix.** None has been tried.

**Test.** Expected to fail: `tests/open-bugs/BO6/constructor-opens-a-log.sh`.
