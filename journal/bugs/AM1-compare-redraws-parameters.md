# AM1. After a range is widened, `compare` calls a bug `GONE` or `NEW` in one and the same build

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A node failed at a load of 90 or more. A night with `load=1..100` found that, and one with `1..120` missed it. `compare` said `GONE`, and in the other order `NEW`.

**Cause.** The example's value was drawn again from the other night's range, and every fresh run had that one value.

**Fix.** An example keeps each value that the other night's range includes. If a range leaves it out, or its table was dropped, a trial that does not fail is `UNDECIDED`.
Only a fixed value stands in for another fixed value, as `--adapt --set` lets it ([GV1](GV1-one-value-for-a-range.md)).

**Test.** `compare::an_example_keeps_its_parameters_if_the_other_night_could_have_drawn_them` and `a_table_that_was_dropped_leaves_its_group_undecided`.
