# UD2. A true fix was stale after a node was added before the commanded one

Status: fixed

**Found by** a tester of TY2's fix, which caused it. No release had it.

**How it showed.** A fix met its wait sooner. With one more node at the start, or two commands swapped, the schedule was said to end too soon.

**Cause.** Actions were matched in order and by their node's number, and one without a match counted as left out.

**Fix.** [UD1](UD1-fewer-commands-and-one-more-line.md)'s count by kind, which ignores order and nodes.

**Test.** `more_actions_another_order_or_a_nodes_new_answer_is_no_omission`. It was not run without the fix. The tester's four scenarios were: three were stale before it, and none is now.
