# NM4. A number beside a key counts as drawn at random

Status: limit

**Found by** a tester of twin runs, a model. Class: false green. It was in no release.

**Cause.** All values after one word were one detail, so a key vouched for its neighbours, and a map's order for its values.

**Fix.** Each field, each place of a tuple, and a map's keys and its values, is a detail of its own. The same values in another order are an order, and the same keys and values in other entries are a detail too. See [the rules](../twin-runs-excuse-nothing.md#where-the-comparison-gave-up).

That left the elements of a list, the values of a map, and one field in all events of a kind. Now [each value is judged by itself](../twin-runs-under-one-schedule.md#which-values-are-drawn).

**Tests.** `a_drawn_value_excuses_no_other_of_its_list_its_map_or_its_field` and `a_value_that_is_drawn_does_not_vouch_for_its_neighbours`, which failed without their fixes, and `coins_and_short_keys_may_be_drawn_anew`.

**Limit.** Where the old build draws which items a list has, all of them vary, and only a lean shows. Beside values with few outcomes, a few that never vary pass for chance. So do values that no redraw reaches.

No case: the old build is itself seen to vary those values, or to leave them alike by chance, so no answer is known to be right.
