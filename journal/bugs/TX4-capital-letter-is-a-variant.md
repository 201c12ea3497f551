# TX4. A computed field that began with a capital letter was taken for a skipped one

Status: open

It is fixed for ids. A skipped unit struct is still refused.

**Found by** a tester of the fix of [TQ5](TQ5-skipped-enum.md), with which it was new.

**How it showed.** A published value skipped nothing, and its own `Debug` added an id in hex. Reading it failed the run if the id began with a letter. So did reading a value that skipped only a marker.

**Cause.** Any text with a capital at its start counted as a variant.

**Fix.** Only a name in camel case counts, or an acronym of up to four letters that is not hex, with at most two digits at its end. So a longer skipped variant that is written in capitals is missed, and an id as short as `A1` is still refused.

`Debug` shows a unit struct exactly as it shows a variant, and serde shows neither, so nothing tells the two apart. Passing both would be TQ5 again, which is the worse bug. The error says how to mend the type.

**Test.** `an_id_that_begins_with_a_capital_is_no_variant` in `round_trip.rs` of `seedbed-node`. Expected to fail: `tests/open-bugs/searches/skipped-marker.sh`.
