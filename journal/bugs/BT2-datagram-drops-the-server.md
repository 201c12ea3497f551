# BT2. A server that a job spawns is still dropped in silence if a datagram comes while the job is under way (what is left of BO1)

Status: open

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**How it showed.** `run` binds a tokio socket, gives it to a job that loads for 100 ms and then spawns the server, and returns. A peer's datagram comes at 20 ms. The server never runs, and the run passes.

**Cause.** By reading. `pool_jobs::wait` ends at any wake of the runtime, so that a job which uses its timers finds it shut down. A ready socket is such a wake, and the later task is then cancelled.

**Fix, in part.** The wait now goes on unless a job is waiting at a futex, so the case's job waits on a channel in place of sleeping. Always going on would mend it, but would let pass a job that uses timers which Linux has shut down.

**Test.** Expected to fail: `tests/open-bugs/BT2/datagram-drops-the-server.sh`.
