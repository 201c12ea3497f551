# H12. A shared function's result could dangle

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A pure function returned a leaked `&'static str`. After the node that computed it crashed, another touched invalid
memory.

**Cause.** A reference is `Copy` and `PartialEq`, and the table kept it for all nodes.

**Fix.** A result is not kept if any eight of its bytes could be an address in a node's memory or statics. A number that only looks like one
costs a second computation. A marker trait for results would have been exact, but would have broken every user's own result type. Each
result that is stored is scanned once.

**Test.** `sharing::a_shared_result_outlives_the_node_that_computed_it`.
