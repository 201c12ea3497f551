# D3. A command to a node that was down was lost in silence

Status: fixed

Found by a developer who read the closing notes of earlier work.

## How it showed

The race that a script named did not form, and nothing said so.

## Cause

It was so by design, and the manual said it.

## Fix

If the scenario itself has taken the node down, a command or signal fails `checks-complete`, and so does a `command_within` that is never given. If a
fault has, the script cannot know, so the log has an entry for the lost command and the run goes on.

## Test

`a_command_to_a_node_that_the_script_took_down_fails_the_run` and `a_command_that_is_lost_to_a_fault_is_logged` in `tests/sim/kept_promises.rs` of
`seedbed-sim`. They were not seen to fail without the fix. The model has the same rules, and its generator now mostly leaves such nodes alone.
