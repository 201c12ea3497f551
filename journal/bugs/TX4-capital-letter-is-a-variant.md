# TX4. A computed field that began with a capital letter was taken for a skipped one

Status: fixed

**Found by** a tester of the fix of [TQ5](TQ5-skipped-enum.md), with which it was new.

**How it showed.** A published value skipped nothing, and its own `Debug` added an id in hex. Reading it failed the run if the id began with a letter. So did reading a value that skipped only a marker.

**Cause.** Any text with a capital at its start counted as a variant.

**Fix.** Nothing is guessed from the text any more. The copy is compared with [what the original showed](../skipped-fields.md), and a marker is the same in both.

**Test.** `a_skipped_field_is_found_whatever_its_default_and_the_names` and `a_field_that_debug_computes_is_not_taken_for_a_skipped_one` in `round_trip.rs` of `seedbed-node`.
