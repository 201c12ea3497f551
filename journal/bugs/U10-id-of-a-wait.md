# U10. The id of a missed wait is not stable

Status: fixed

Found by a tester of a team's week.

## How it showed

A wait for `.times(count)` with a drawn count had six groups in 20 seeds. Renaming a variable in its pattern made a known bug red.

## Cause

The check was named by its condition's whole text.

## Fix

A condition also has an outline, without counts or lengths of time, in which variables are named by their places. A missed wait is called by that, and
its message starts with the whole text. The former id is accepted, and `fails` accepts the former name. The outline comes from splitting the pattern's
text into words, since the macros that make conditions cannot parse Rust. Dropping the guard would have been simpler, but waits that differ only there
would then have been told apart only by their order.

## Test

`waits::a_missed_wait_has_one_name_whatever_its_count_and_its_variables`, and the tests of `condition/outline.rs`, in `seedbed-sim`.
