# FR1. A runtime that exits hides its endless task

Status: fixed

**Found by** a reader of the fixes and their entries, a model. It is what was left of BH3. Class: wrong pass.

**How it showed.** A tokio task yields for ever. At a command or a signal, `run` returns, or drops the task's runtime and exits. The run passed.

**Cause.** A thread that ended was taken to have left its loop.

**Fix.** If an input finds a node busy and polling with `epoll_wait`, and the node ends without having been idle, it is tried as if it had been killed before that input: see [judging work that waits](../stuck-nodes.md#work-that-waits). So a task that polls until its last input now needs `allow_busy_nodes`, as it does when it is killed.
The first form did this for any busy thread, and so refused a correct one that watches the clock until a signal comes (`signals::a_signal_fails_no_call_of_a_busy_node`). A runtime that has no epoll instance makes the same calls as that.

**Test.** `held_up_loops::a_runtime_that_is_told_to_end_passes_only_if_its_tasks_would_have_ended` in the canaries, which failed before the fix. There was no earlier case.
