# DK10. A change after an event's eighth word is no change

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: false green.

**How it showed.** The last of eight fields turned from `Closed` to `TimedOut` in every run. That gave 106, and 0 once the event was accepted either way.

**Cause.** Both events had one kind, their first eight words, so the difference leant no way.

**Fix.** In [the new comparison](../twin-runs-need-evidence.md) a variant is a leaf of its own, and votes by its name.

**Test.** `one_variant_in_place_of_another_is_a_change_although_both_recur`, which fails on the old comparison, and `a_leaf_is_named_by_its_path_and_leans_one_way`.
