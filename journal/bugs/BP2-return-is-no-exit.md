# BP2. `never(exited(ada))` passed a node whose `main` had returned

Status: fixed

**Found by** a tester of the simulator's core, a model.

**How it showed.** A server gave up after 100 ms. A `never` on its exit passed, its published value lasted for 5 s, and a signal long afterwards drew the status 0 of a graceful shutdown. With `allow_exits`, all three failed.

**Cause.** Where no exit is allowed, the world never heard of the return.

**Fix.** The return is logged as an exit with status 0. `exited` holds. The first form also withdrew the node's values and dropped its signals, which caused [BV4](BV4-return-excuses.md).

Making it a real exit was rejected. A crash excuses a node in `agree`, in groups and in the discovery kit, so a server that gives up would have passed those. For the same reason `is_up` has no safe answer, and fails the run:
"up" passes a check that it serves, and "down" passes a scenario that checks only the nodes that are up.

It costs users the values of a node that has done its job and returned. They must be awaited before that, or the node must keep running.

**Test.** `returns::a_scenario_sees_a_return_as_an_exit_whether_or_not_it_allows_exits` in the canaries, which failed without the fix.
The tester's case is right now.
