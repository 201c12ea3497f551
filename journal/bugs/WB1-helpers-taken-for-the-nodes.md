# WB1. A gutted helper or monitor of the scenario's own crate passed for a fix

Status: fixed

**How it showed.** With the bug untouched, `--adapt` passed after an edit of a method of the nodes' event type, or of a helper that shared its name with a node's variable, method or variant.
So it did for a constant that took another's value, an item in a macro's call, a `use` with `*` and an enum's default.

**Cause.** All that a node *might* use was left out of the source. The hash was of a set of nameless bodies, without types.

**Fix.** Only what a node plainly uses is left out, along with the methods of its configuration. Names, types and macros' calls count. An item whose name only a macro's body gives is [still unseen](XA2-easier-conditions.md).

**Test.** `an_item_that_a_node_only_seems_to_use_or_that_has_no_body_of_its_own_counts`.
