# LR2. Without `allow_exits`, the `Drop` code of a task that `run` leaves waiting never runs

Status: fixed

**Found by** the developer of the fix of [BX11](BX11-return-skips-exit-handlers.md), a model. Class: wrong pass.

**How it shows.** `run` returns while a task waits for good, and holds a value whose `Drop` panics. On Linux, and with `allow_exits`, the runtime drops the task. Here the run passes.

**Cause.** The runtime is kept, so that a server which `run` forgot to wait for fails the run ([BO1](BO1-job-spawns-the-server.md)). A task cannot be both kept and dropped.

**Fix.** A node that has ever started a task or a thread must declare that it may return, and is refused with those words until it does. Its runtime is then dropped as on Linux, so the `Drop` code runs. See [the new rules](../busy-time-and-returns.md).

**Test.** The way `task-panics-when-dropped` of `returns::a_declared_return_does_what_it_does_on_linux` in the canaries.
