# UA8. A search with restarts is `inconclusive` if a wait times out exactly 1 ms before another event can come

Status: open

The tester's case is fixed. It is left where a wait times out exactly 1 ms before something else can happen.

**Found by** a tester of searches.

**How it showed.** With restarts, two datagrams, a sync and `at_most(millis(25))`, the search could not bring about two of its orders.

**Cause.** At one instant a placed fault goes before a wait's deadline, so one that is to follow must be 1 ns later. Only the margins between ordered events saw to that. They are handed out in order, and those of earlier events could use up the room.

**Fix.** The fault gets its nanosecond before any margin. An attempt that had it already keeps its times.

Of the deadlines from 11 to 65 ms, three are still `inconclusive`: 54, 59 and 64 ms. By reasoning, an order there has no room at all: it needs the restart at the very instant of the deadline, the quickest boot and the slowest datagram.
Ruling such orders out would make the search complete. That was not done, since a strategy can put a restart directly after a command that the scenario gives at that instant, so the search could pass a bug that sampling finds.

**Test.** `deadlines::margins_leave_room_for_a_fault_after_a_deadline` in `crates/seedbed/tests/exhaustive`, which fails without the fix. A first form of it had a timer in place of the sync, and did not. Expected to fail: `tests/open-bugs/searches/near-a-deadline.sh`.

**Left.** There was no time for a further attempt. The search gives no answer there, and never a wrong one.
