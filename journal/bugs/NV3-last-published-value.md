# NV3. Twin runs are green when a node is left with another published value

Status: fixed

**Found by** a tester, a model. Class: false green. It was in no release.

**How it shows.** Publishing `Leader` and then `Follower` in one turn, against the two swapped, gave exit status 0.

**Cause.** The order of one instant's texts was not compared, although the last value of a name is the node's state.

**Fix.** The last value that an instant publishes under each name is a detail.

**Test.** `the_value_that_a_node_is_left_with_is_compared`, which failed without the fix.
