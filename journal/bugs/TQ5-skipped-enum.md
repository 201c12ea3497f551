# TQ5. A published value's skipped field reached a check if its type was an enum or an array

Status: fixed

**Found by** a tester of the fix of [TL6](TL6-skipped-fields.md), with which it was new.

**How it showed.** A node published a status with a skipped `health` of `Corrupt`. A window that demanded `Sound`, the default, passed. So did one over a skipped `[u8; 2]`.

**Cause.** A skipped field is told from one that `Debug` computes by its showing a default, and a default was one of eight texts.

**Fix.** A variant with no fields counts as a default too, and so does an array, tuple or struct of defaults. The cost is that a `Debug` which computes such a variant is refused, with the same advice as before.
A default of the user's own, such as a limit of 64, is still taken for a computed value, as the manual says.

That guess still let `always(errors == 0)` pass while the node published 9, and has been [replaced by a comparison](../skipped-fields.md).

**Test.** `a_skipped_field_is_found_whatever_its_default_and_the_names` in `round_trip.rs` of `seedbed-node`, and `tests/sim/messages.rs` of `seedbed-sim`.
