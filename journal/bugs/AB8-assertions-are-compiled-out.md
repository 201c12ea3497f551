# AB8. Commands compiled the simulator and the stock checks without overflow checks

Status: fixed

Found by a reader of the commits.

## How it showed

It was only read. An overflow in the model of Linux, which takes a node's numbers, would panic under `cargo test` and wrap in a
night.

## Cause

Work on speed had turned off the assertions of five of seedbed's crates in the commands' profile.

## Fix

They have those of the `test` profile again, as the manual says. That costs about 12%. Twelve stock runs of 50 reference nodes
for 60 s took 22.2 s (20.3 to 24.2) on one core, against 19.7 s (18.5 to 19.7) before. Each was timed three times, in turn, on an idle machine.

## Test

`the_harness_is_compiled_cheaply_unless_that_would_slow_the_node_or_the_user_chose_otherwise`.
