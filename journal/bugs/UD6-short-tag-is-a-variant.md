# UD6. A short computed tag in capitals is taken for a skipped field

Status: fixed

**Found by** a tester of the last fix of [TX4](TX4-capital-letter-is-a-variant.md), with which it was new.

**How it showed.** A published value skipped nothing, and its own `Debug` added a tag of four characters in base 32. Reading it failed 16 of 40 runs. The manual named only camel case.

**Cause.** An acronym of up to four letters counts as a variant, so that a skipped field which shows `TCP` is refused.

**Fix.** Nothing is guessed from the text any more. The copy is compared with [what the original showed](../skipped-fields.md), and a tag is the same in both.

**Test.** `a_skipped_field_is_found_whatever_its_default_and_the_names` and `a_field_that_debug_computes_is_not_taken_for_a_skipped_one` in `round_trip.rs` of `seedbed-node`.
