# YB1. A `sometimes` was demanded of scenarios that only used its helper's name

Status: fixed

**How it showed.** Scenarios that 0.3.0 passed exited 100. `sim.start(…)` was taken for `Cluster::start`, `Vec::new()` for `Storm::new`, `b::prepare` for `a::prepare`, and a variable or a field for a function.

**Cause.** Every item of a name counted wherever that name stood.

**Fix.** The attribute [follows Rust's rules](../finding-sometimes.md) as far as they need no inference.

**Test.** `a_name_that_cannot_mean_an_item_does_not_count`.
