# UA6. A search is `inconclusive` if only some options of a choice lead to `search_within`

Status: open

**Found by** a tester of searches.

**How it showed.** After a `run_for`, one option of a choice led to a searched part and the other to none. The search was `inconclusive`, never searched the part, and blamed exact times.

**Cause.** An attempt that reaches a part makes all that came before one transition. One that reaches none is searched from its start. The two paths then share no prefix, so neither answers a question that the other raised.

**Fix.** Only the reason, which now names this cause too. Two fixes were worked through, and neither was built. Starting the search again, confined, needs a way to tell an attempt so, which changes the protocol of builds.
Taking the confined path as the answer is unsound: its first transition would hide latencies that the unconfined search had varied, and a wrong pass is worse than no answer. An empty part in the other branch makes the search work.

A third was built, and undone: the runner confined each path that reached no part, and started again. The case passed, but a race in the branch without a part then passed too, if the other branch came first ([EA6](EA6-order-of-options-decides.md)).

**Test.** Expected to fail: `tests/open-bugs/searches/part-in-a-branch.sh`. Its control has the empty part.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

A search of correct code is `inconclusive`: a computed timer, a part in one branch, or a deadline 1 ms off.

- **Class:** No answer
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** Worked through, not built
- **Left to try:** Restart the search confined
- **Evidence:** Read
