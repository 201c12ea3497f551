# AA11. A check reads a skipped field's default if `Debug` hides the field, or only its order differs

Status: fixed

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Class: wrong pass, model-labelled.

**Cause.** A value and its copy were compared by what `Debug` shows, in any order.

**Fix.** They are [compared by `PartialEq`](../equal-copies.md). A cache is declared by an `eq` that leaves it out.

**Test.** `a_value_crosses_exactly_if_it_holds_nothing_that_serde_leaves_out`, on 2,000 generated values, and `messages::` in `seedbed-sim`, whose `Debug` hides every field.
