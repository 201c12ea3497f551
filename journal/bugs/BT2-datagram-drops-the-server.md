# BT2. A server that a job spawns is still dropped in silence if a datagram comes while the job is under way (what is left of BO1)

Status: fixed

**Found by** a tester of the fixes to hosting, a model. Class: wrong pass.

**How it showed.** `run` binds a tokio socket, gives it to a job that loads for 100 ms and then spawns the server, and returns. A peer's datagram comes at 20 ms. The server never runs, and the run passes.

**Cause.** By reading. `pool_jobs::wait` ends at any wake of the runtime, so that a job which uses its timers finds it shut down. A ready socket is such a wake, and the later task is then cancelled.

**Fix.** The rule is now that the runtime is shut down only when it has been seen to get a new timer, whose owner then panics as on Linux. That shows in the timeout with which it parks.
No other wake ends the wait, so no later task is dropped. A job that sends or receives on one of the runtime's sockets, or that the runtime wakes, makes a pass `inconclusive`: on Linux most such calls fail, but `try_send_to` need not.

Asking whether a job was waiting at the wake was a guess, and so was the first form, which ended the wait at any wake.

**Cost.** A job that goes on using a tokio socket after `run` has returned must be awaited.

**Test.** `returns::only_a_timer_that_a_job_sets_ends_the_wait_for_the_jobs` has seven wrong programs and four right ones. Six passed without the fix. The case was run again, and passes.

**Found on the way:** [HH8](HH8-job-waits-on-a-runtime-that-is-shut-down.md).
