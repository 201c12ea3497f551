# AA12. A shared function whose impurity no rehearsal sees passes unless a sample meets it

Status: fixed

**Found by** a reader of the project's journal of bugs and its manual, a model.

**How it shows.** A shared function reads a counter, and its result changes at the 50,000th call. `seedbed run` passes, and fails with `sharing=false`.

**Cause.** A hook compares only its 1st, 8th, 64th and so on result, and only some runs are repeated without sharing. `run` and `cargo test` never do that for a long one.

**First attempts.** A sweep repeated each table's first run without sharing, and a rehearsal noted the statics that a call read. That missed prepared tables, libraries and [BV6](BV6-changed-static-is-missed.md).

**Fix.** The guess is deleted: a function that `share!` names, and a closure that is given to `cx.shared`, run at every call. [The decision](../no-sharing-on-trust.md) has the cost.

**Test.** `sharing::a_function_that_is_declared_pure_gives_each_node_its_own_answer` has eight impure functions and three pure ones. Five gave wrong answers without the fix. The case was run again, and passes.
For `cx.shared` there is `each_node_computes_what_it_has_asked_to_share`, which replaces a test that demanded the opposite, and was not run without the fix.

Class: wrong pass. Trigger: rare.
