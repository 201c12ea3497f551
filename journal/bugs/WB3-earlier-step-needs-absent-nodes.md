# WB3. A kept regression was red for ever once an earlier step needed the nodes that it left out

Status: fixed

**How it showed.** A scenario gained a wait for its background nodes. Every seed passed, and `keep --confirm` agreed, but the regression still failed "in another way".

**Cause.** A failure before the stored one was never put down to the missing nodes, since the shrinker had seen those checks hold. It had not seen the new ones.

**Fix.** That holds only while the source is the same and nothing has been confirmed. Otherwise the nodes are put back, as for a later check.

**Test.** `edits::a_confirmed_regression_outlives_an_earlier_check_that_needs_the_nodes_it_leaves_out`.
