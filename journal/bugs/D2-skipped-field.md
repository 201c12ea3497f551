# D2. A field that serde skips reached a check with its default value

Status: fixed

Found by a developer who read the closing notes of earlier work.

## How it showed

A node emits an event whose `#[serde(skip)]` field is 3, and a `never` of a value above 0 passes.

## Cause

Events cross the node's boundary as postcard bytes, and serde tells nobody what it skips.

## Fix

`Debug` does show the field. So an event or a command is decoded again where it is written, and refused if both of these hold:

- The copy's `Debug` text has other words than the original's. Their order is ignored, because a hash map's changes.
- `Debug` shows more fields of some struct or variant than serde writes under that name.

The first alone would fail correct code, such as a key whose point is held in projective coordinates. The second alone would refuse a field that
has its default and loses nothing. A published value need not have `Debug`, so there the reader's type was refused on the second alone. [TL6](TL6-skipped-fields.md) has since refined both rules.

Handing the value itself to the checks was rejected on paper: it may point into a heap that a crash unmaps, and the log's hash would not cover it.

A skipped field still arrives with its default if `Debug` does not show it, which is the way out for a cache or a handle. So it does in a `Config`, which
need not have `Debug`, and in a struct or variant whose name `#[serde(rename)]` has changed. The manual says so.

## Cost

A program whose events carry a skipped cache must leave it out of `Debug`. Each event and command is decoded once more and formatted twice. That was not
measured. The discovery kit's own events, which are most of a storm's, are exempt. Real UDP checks nothing.

## Test

`tests/sim/messages.rs` of `seedbed-sim`, and the tests of `round_trip.rs` in `seedbed-node`.
`a_skipped_field_that_has_a_value_fails_the_run_where_it_is_emitted`, among the canaries, has a tokio node. Those of `seedbed-sim` fail with the check switched off.
