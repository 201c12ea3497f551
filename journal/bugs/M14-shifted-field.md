# M14. An event was misread after a field that serde left out

Status: fixed

Found by a tester.

## How it showed

With `skip_serializing_if` on its first field, an event read as another value, and a `never` passed.

## Cause

A decoded message is encoded again and compared with its bytes, but only by their sum, so a lost zero went unseen.

## Fix

The lengths are compared too, and the message names the attribute. A misreading that keeps both the length and the sum would still go unseen.

## Test

`the_fields_after_one_that_is_left_out_are_not_read_in_its_place` in `message.rs`. It was written with the fix, and not seen to fail without it.
