# BT14. A correct run with many graceful exits now takes minutes in place of seconds, and `--wall-limit` does not stop it

Status: fixed

**Found by** a tester of the fixes, a model. Class: hang.

**Caused by the fix:** yes, 3e6f6a98. The journal admits that such exits "cost their square", but not how much, nor that no limit bounds it.

**Promise.** `--wall-limit`: "Give up on an attempt that computes, or is stuck, for this long."

**How it showed.** Three workers each yield 40 times after a job, as those of a work-stealing pool do. The node is told to exit and is restarted, every 0.6 s. On a loaded machine:

| Exits | a2b645f4 | Now |
| --- | --- | --- |
| 10 | under 1 s | 2 s |
| 40 | 1 s | 17 s |
| 150 | 3 s | no verdict after 400 s, under the default limit of 90 s |

With 50 exits and `--wall-limit 5s` the run reports 13.2 s of processor time, and passes. So it ends in the end, but nothing bounds when.

**Control.** If the node is killed as often, the run takes seconds.

**Cause** (by reading, and from the progress line, whose virtual time keeps falling back). Each trial ends its execution, so there is one execution from the start for each worker at each exit, and each seems to get a new wall limit.

**Fix.** Work that is [seen to end after the exit](../stuck-nodes.md#work-at-an-exit) needs no further execution. Those that are still needed, as for a runtime that is busy at every exit, count against the wall limit of each later one. So such a run is inconclusive at the limit, and needs a higher one.

**Test.** `work_at_an_exit::the_executions_that_judge_exits_share_one_limit` in the canaries failed before the fix. `many_exits_do_not_cost_their_square` has the tester's node, and was not run without the fix. The tester's case was run again, and is right.
