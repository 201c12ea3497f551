# TL6. A skipped field still reached a check, and a value that skipped nothing was refused

Status: fixed

**Found by** a tester of the fix of D2. The second half was new with that fix.

**How it showed.** An event lost a skipped field in silence if its struct was `#[serde(transparent)]`, or shared its name with a variant. And a published value was refused because its own `Debug` also showed a length.

**Cause.** D2's fix compared counts of fields under each name. A transparent struct has no name in serde, and a variant's count covered the struct's. For a published value the count was the only test.

**Fix.** An event or a command is also refused if some part of its copy has more defaults than the original. That part must be one that serde writes, or have two fields as a transparent struct does. The inside of
a type that encodes itself is left out, since a field element may read `normalized: false` after a round trip.

A published value is refused only if an unwritten field shows a default while a written one does not, or none is written. A length is 0 only beside an empty list, so it passes. This is a guess both ways, because a published value
need not have `Debug` where it is written. A computed `is_empty: false` is still refused, and a skipped field is missed for as long as every other field has its default. The manual says so. Comparing the sizes of a struct and its
fields was weighed on paper, but padding hides a small field.

That guess still let `always(errors == 0)` pass while the node published 9, and has been [replaced by a comparison](../skipped-fields.md).

**Test.** `a_skipped_field_is_found_whatever_its_default_and_the_names` in `round_trip.rs` of `seedbed-node`, and `tests/sim/messages.rs` of `seedbed-sim`.
