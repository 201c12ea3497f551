# AE3. Adding a seed turns a short red sweep green

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** Seed 0 had a listed failure. Seed 1 looked the same until it was shrunk. Seeds `1..2` exited 100, and `0..2` exited 0.

**Cause.** One example of each known group was polished, however cheap the others were.

**Fix.** Polishing takes every counted failure, in the order of the runs, [within a budget](../counting-known-failures.md#the-list-changes-no-failure). A later seed never takes an earlier one's place.
What a large night leaves out is [AB10](AB10-known-failures-are-sampled.md).

**Test.** `known::counted::more_seeds_are_as_red_as_fewer`, `cargo_test_is_red_if_a_counted_example_is_polished_into_an_unlisted_failure`, and `the_first_counted_failures_are_polished_whatever_comes_after_them_and_in_any_order`.
