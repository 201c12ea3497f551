# U5. Plainly different failures get one id

Status: fixed

Found by a tester of a team's week.

## How it showed

With one of two `assert!`s of a file listed as known, the other was green. So it was with any two panics of a scenario, and with two waits that had
one text. By reading, all of a file's `unwrap()`s shared an id, and so did all aborts and all stack overflows.

## Cause

A panic's cause was cut at the first colon, which for `assert!` comes just before the condition. A scenario's panics had one cause. A wait was named
by its text alone.

## Fix

Where a message's opening words say too little, the cause gains a detail: the condition, the words after the colon, or the function and the column. A
crash gains its function, and an overflow the first by name of those that recur, since the innermost one is chance. Waits with one name are numbered
by the order of their lines. The former id is refused for these, and the new one is printed. Panics with words of their own keep their ids.

The line would have told every two apart, but most edits move it. The column alone confuses the many lines that are laid out alike, and the function
alone confuses the arms of a `match` and has no name in a closure, so both are used. The price is that renaming a variable on that line can change the
id of an `unwrap()`, which makes a known bug red and never a new one green. A build without line tables has no function in its ids.

Three kinds still shared an id. [TG2](TG2-panics-still-share-ids.md) tells apart two `unwrap()`s in one column of one function or of unnamed closures, and
[TG3](TG3-different-waits-share-an-id.md) two like waits of which a run reaches only one. One wait in a helper that is called twice looks alike in the sense of K22.

## Test

`panics::panics_that_plainly_differ_have_different_causes` and the last two tests of `waits.rs` in `seedbed-sim`, and
`panics::crashes_with_one_message_are_told_apart_by_their_functions_and_lose_their_former_id` in the canaries.
