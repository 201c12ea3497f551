# TV2. A complete search tried only one of the two orders after a pause

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A tokio node that broke if it took an answer after its deadline passed a complete search, for every seed.

**Cause.** The order is a bit of the pause's id, and a search makes that id from the place and the action. K54's design had admitted this in the journal, and named no gap.

**Fix.** For a node with a runtime, the search offers the pause twice, with an id for each order. That needs no new decision, and the artifact replays like any other. It doubles the attempts that pause such a node,
unless backlogs are split. Naming a gap would have cost nothing, but no such search would have been complete again.

**Test.** `pauses::a_search_tries_both_orders` in the canaries. It was not run without the fix; it is the tester's case.
