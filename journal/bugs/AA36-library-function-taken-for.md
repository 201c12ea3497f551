# AA36. A library's function is taken for a helper of that name. A `Debug` that shows a capacity is refused

Status: fixed

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Class: wrong failure, model-labelled.

**Cause.** Both were guesses from text: which function a name means, and whether a field that `Debug` shows is one that serde skips.

**Fix.** No name is followed any more, since a helper is [given its goal](../finding-sometimes.md). Values are [compared by `PartialEq`](../equal-copies.md).

**Test.** `a_goal_is_demanded_of_the_scenarios_that_run_its_function_and_of_no_other`, and `messages::` in `seedbed-sim`, whose `Debug` shows an address.
