# DB3. Twin runs take unequal events for equal ones

Status: fixed

**Found by** a reviewer of the design, a model. Class: false green.

**How it showed.** `Answered { req: 1 }` for `req: 2`, `[[1, 2, 3], []]` for `[[1], [2, 3]]` and `2001:db8:1::` for `2001:db8::1` each gave "0 differed".

**Cause.** Texts were split into words and values, which dropped punctuation and whatever followed `req`.

**Fix.** In [the new comparison](../twin-runs-need-evidence.md) two values are equal only if their trees are. Leaves only say where they differ.

**Test.** `no_mutation_is_green_if_both_builds_draw_the_same`, which fails on the old comparison, and `generated_logs_that_differ_anywhere_are_never_green_however_small_the_caps`.

**Cost.** Request ids that count from 1 and not from 0 need an entry if a node reports them.
