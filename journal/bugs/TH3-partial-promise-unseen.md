# TH3. `keeps_partial_replies` is green and unjudged if no node reports its answers

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that drops partial replies passed 16 of 16 seeds. With answers reported it fails in seed 0.

**Cause.** The rule counts as always shown, because a peer's events will do. Nothing asks whether any node has them.

**Fix.** The promise is unmet, as C8's are, if no node of the network reports its answers. One type of node that does is enough for the others.

**Test.** `the_promise_to_keep_partial_replies_needs_some_nodes_answers`. It needs the new argument, so it cannot run on the old code. The
tester's case does, and failed there.
