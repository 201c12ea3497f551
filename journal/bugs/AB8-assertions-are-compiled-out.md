# AB8. Commands compiled the simulator and the stock checks without overflow checks

Status: fixed

Found by a reader of the commits.

## How it showed

It was only read. An overflow in the model of Linux, which takes a node's numbers, would panic under `cargo test` and wrap in a
night.

## Cause

Work on speed had turned off the assertions of five of seedbed's crates in the commands' profile.

## Fix

They have those of the `test` profile again, as the manual says. COST

## Test

`the_harness_is_compiled_cheaply_unless_that_would_slow_the_node_or_the_user_chose_otherwise`.
