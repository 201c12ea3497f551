# NM4. A number beside a key counts as drawn at random

Status: fixed

**Found by** a tester of twin runs, a model. Class: false green.

**How it showed.** A wrong count was green if it stood in a list, a map or a field beside values that the old build draws.

**Cause.** A detail was excused as a whole, once enough of its values had varied.

**Fix.** In [the new comparison](../twin-runs-need-evidence.md#draws) each element of a list, each entry of a map and each word of a text must be seen to vary by itself, in its own run. A value that has only moved does not count.

**Test.** `a_drawn_value_excuses_no_other_of_its_list_its_map_or_its_field`, `a_value_that_is_drawn_does_not_vouch_for_its_neighbours` and `beside_a_redraw_only_a_wrong_function_of_a_draw_can_be_green`.

**Cost.** A list of coins that is tossed anew may need an entry. What is left, a wrong value in a place that is drawn itself, is the limit of DB1.
