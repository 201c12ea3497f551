# OD2. An accepted change of a number hides another edit of that field, on another input

Status: fixed

**Found by** a tester of [the new comparison of twin runs](../twin-runs-need-evidence.md), a model. Class: false green. It was in no release.

**How it showed.** A lease went from 30 to 60 on a timer, which was accepted. It also went to 99,999 on a datagram, which gave exit status 0.

**Cause.** A run listed only a leaf's first occasion, although an id stands for its occasion too.

**Fix.** It lists each.

**Test.** `a_leaf_is_listed_for_each_occasion_and_in_the_order_of_its_instant`. It was not run without the fix.

**Cost.** One edit of a field can be several changes.
