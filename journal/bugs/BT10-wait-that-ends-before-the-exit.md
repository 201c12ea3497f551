# BT10. A correct node is now inconclusive if it exits by itself within 12 s of one busy wait for the thread that exits

Status: limit

**Found by** a tester of the fixes to stuck nodes and executables, a model. Class: wrong failure.

**Caused by the fix:** yes, 3e6f6a98. Every variant passes at a2b645f4.

**Promise.** internals/linux.md: only a thread that "often" waits busily needs `allow_busy_nodes`, and an exit is acquitted "where the work came to wait". The message is untrue too: "ada was stopped in a busy loop, and did not go idle by itself within 10 s".

**How it showed.** Told to stop, `main` tells a worker, syncs a file and sets a flag. The worker yields until that flag is set, once in its life, answers on a channel, and goes back to its inbox. `main` gets the answer, and exits at once, after 1 ms or after 5 idle seconds. Each is inconclusive.

Executables are hit too (not in the script; both pass at a2b645f4): a C program whose thread yields for 5 ms at the start until `main` is ready, and whose `main` returns 200 ms later; and a plain Go program in which 16 goroutines each do 2,000 rounds of an empty write and `runtime.Gosched()`, and `main` waits for them, sleeps 100 ms and returns.

**Control.** It passes if it exits at a second command, or after 13 s.

**Cause** (by reading). The first trial removes the exiting thread, for which the worker waits. In the second the boot is run on, reaches the same exit by its own timer, and `fate_of_ended` asks `any_acquits`, which is false within a trial. Work that came to wait in the turn of the exit gets no second trial at all. BT13 has the same root.

**Fix.** After an exit the other threads are run on without the one that exited, and work that then waits is acquitted unless that thread has its lock: see [judging work that waits](../stuck-nodes.md#work-at-an-exit). Where neither a known lock nor the length of the work tells, no answer is right for both programs. That is [HT1](HT1-wait-or-loop-at-an-exit.md).

**Test.** `work_at_an_exit::an_exit_is_blamed_only_for_work_that_it_may_have_held_up` in the canaries, of whose 12 programs 6 were wrongly inconclusive before the fix. `a_busy_wait_that_is_over_is_not_blamed_at_an_exit` in `examples/executables` has the same for C, and was not run without this fix in its present form. The tester's case was run again, and is right.

**Found since:** EB1 and EB2, which this fix caused, and EB5.

**Since 0.6.0,** [the new rules](../busy-time-and-returns.md) replace that fix. The waits of 5 ms pass. One of over 20 ms in the last second or two before an exit is inconclusive again, until `sim.set_busy_bound` allows it. That is the other side of HT1.

No case: `work_at_an_exit::an_exit_has_no_answer_if_it_follows_a_second_over_the_bound` in the canaries asserts it.
