# UE1. Shrinking left a search's fault after the end of its part

Status: fixed

**Found by** a tester of the shrinker.

**How it showed.** A searched part ended with a wait. Without its latencies it ended sooner, and the restart then struck the work that followed. That missed the same wait, so the shrunk schedule had lost the bug and failed on the fix.

**Cause.** As in [UA1](UA1-search-fault-outside-its-part.md), a replay did not know of the part.

**Fix.** Once a searched part has ended, a replay of a search's run takes no step that the scenario has not declared, and loses or copies no datagram, until another part begins.

**Cost.** Such schedules keep more decisions. One that an earlier release shrank in this way is stale.

**Test.** `searched::shrinking_leaves_no_fault_behind_the_end_of_its_searched_part`. It is the tester's scenario, which was wrong without the fix. The test itself has not been run without it.
