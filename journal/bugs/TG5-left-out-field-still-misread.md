# TG5. An event could still be misread after a field that serde left out

Status: fixed

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** `Status { error: None, term: 1, leaders: vec![3, 0] }` was read as having no leaders, so a `never` of two passed.

**Cause.** M14's fix compares bytes, and the misread value encodes to the very same ones.

**Fix.** An event or a command is decoded where it is written, and the copy must have the shape of the original, as a published value always had to.
The tester proposed to refuse serde's call of `skip_field`. Serde makes no such call for a field of a tuple variant, and the shape covers both.
[D2](D2-skipped-field.md) has the cost. A `Config` is still checked only by its bytes.

**Test.** `an_event_or_a_command_that_would_lose_a_field_or_be_misread_is_refused` in `seedbed-sim`, and
`a_value_is_not_read_as_another_that_has_its_bytes` in `seedbed-node`.
The first fails with the check switched off.
