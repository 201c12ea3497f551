# BN4. A node that sends the first part of an answer N times, and no other part, passes the stock scenario

Status: fixed

**Found by** a tester of the fixes to verdicts and the kit, a model. Class: wrong pass.

**Promise.** "The answer has the request's id, and every part of it leaves" (`delivery-handled/request`, internals/stock-checks.md). This is what BD3's fix, c87a0268, left.

**How it showed.** `run`. For the request in a handshake, a copy of the reference node sends part 1 in place of each later part, and truthfully labels each "1 of N". It passed 152 of 152 runs, with every report on.

**Control.** A node that sends part 1 only once fails at seed 1. So does this very node under `reports=tap`.

**Cause.** `LeavingReplies::sent` (`checks/delivery_handled/leaving.rs`) counts datagrams, and not different values of `label.part`, unless the node is tapped.

**Fix.** A reply is whole once a part has left for each place, and each reported answer needs a reply of its own. These were the places that counted:

| Place | What passed | Now |
| --- | --- | --- |
| The parts that had left | Part 1 sent N times | They are a set of places. A part goes to the oldest reply that lacks its place, so two paced replies may interleave |
| A node with `Reports::wire` and labels of its own | Only the last part | The last number is enough only if the tap has just reported that answer |
| A slow node's debts to one peer | Two reported answers, and the parts of one | A reply pays for the requests of one id |
| Whether an answer has arrived | A peer that numbers its parts backwards switched the rule off | See [FR3](FR3-late-stray-and-early-give-up.md) |

The tap already knows parts by their records, and the answers on their way by place and bytes. Two counts remain. One only chooses a report's phrase. The other,
of a tapped peer's first parts less its last, must count, since two answers under different keys can be unfinished at once. It now excuses only a request of which a part has arrived.

A handshake's answer under a key of no session still passes `delivery-handled` alone, which does not promise otherwise. The stock scenario fails it by `undisturbed-request-succeeds`.

**Test.** `a_part_that_leaves_twice_does_not_stand_for_another` and `each_answer_that_a_slow_node_reports_needs_parts_of_its_own` failed without the fix.
The tester's node is now `one_part_for_all` in `.ci/variants`. It passed 48 of 48 runs before the fix, and fails at seed 1, also if it paces its parts.
The tester's script was run again, and is right.

**It left** [BU4](BU4-parts-without-places.md).
