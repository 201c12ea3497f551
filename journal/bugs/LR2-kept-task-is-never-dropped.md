# LR2. Without `allow_exits`, the `Drop` code of a task that `run` leaves waiting never runs

Status: open

**Found by** the developer of the fix of [BX11](BX11-return-skips-exit-handlers.md), a model. Class: wrong pass.

**How it shows.** `run` returns while a task waits for good, and holds a value whose `Drop` panics. On Linux, and with `allow_exits`, the runtime drops the task. Here the run passes.

**Cause.** The runtime is kept, so that a server which `run` forgot to wait for fails the run ([BO1](BO1-job-spawns-the-server.md)). A task cannot be both kept and dropped.

**Fix.** None has been built. Dropping the tasks would let every forgotten server pass.

**Test.** Expected to fail: `tests/open-bugs/LR2/kept-task-is-never-dropped.sh`.
