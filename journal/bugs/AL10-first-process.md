# AL10. As a container's first process, seedbed keeps a zombie for each node of each attempt that it ends

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Broken promise. **Trigger:** an attempt that meets `--wall-limit`, while seedbed is process 1, as in a container with no init.
- **Promise:** the nodes' processes "end with their attempt, however that ends" (executables.md).
- **Steps:** `first-process.sh`. Run two seeds of three nodes, one of them too slow, in a namespace of process ids.
- **Expected:** three such processes at a time.
- **Got:** 18 zombies. They run no more, but each keeps an id until seedbed exits.
- **How often:** 2 of 2.
- **Control:** under a shell, none is left.
- **Cause:** `seedbed-host/src/server/watch.rs:75` kills the attempt. Its children pass to process 1, and seedbed never waits for them. A worker should slowly use up its container's limit on processes (not run).

**Fix.** As the first process, the command forks. The parent passes signals on and waits for every orphan, also those of a server that was killed.

**Test.** `an_orphan_that_has_ended_is_waited_for`, in the command's tests. Its script fails with the command from before the fix. The tester's case was run again, and passes.
