# NJ2. A lost field could pass beside a `const`, and still can in a type that is written as a text

Status: open

**Found by** a tester, a model. Class: wrong pass. It is what [ND7](ND7-eq-by-id-hides-a-field.md) left.

**How it showed.** A `Config` with an `eq` by id and a skipped field reached a node of `start_as::<Other>` without that field. That needed any item or attribute in the scenario, or that another scenario called it.

**Cause.** The attribute copied the type out of the function, where it might not exist, and gave up on any sign of that.

**Fix.** The type is named where it stands, in an item that enters a table. A run takes those of each scenario that it enters.

**Test.** `nor_does_it_beside_items_and_attributes` and `nor_does_it_in_a_scenario_that_is_called`.

**The limit.** A value with `#[serde(into = "String")]` and an `eq` by id loses its other fields in silence, as in 0.5.0. Derive its `PartialEq`.

**The attempt.** We compared the `Debug` of such types too. That refused the planted `Peer`. It also refused 100 of 100 intact points of `curve25519-dalek` 4, whose
`Debug` no user can change, and failed three of the eight tests in `unwritten`. All that can be observed is the same for both: the copy is equal, writes the same bytes, and shows
other numbers. Refusing only texts would still refuse a point that is written in hex, and pass an id that is written as a number.

The case is `text_loses_a_field` in `tests/open-bugs`.

**Left to try.** Refuse such a value unless its type is declared sound.
