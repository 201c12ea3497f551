# DB2. Twin runs see only eight addresses of a small kit's answer

Status: fixed

**Found by** a reviewer of the design, and as DF2 a tester who was new to seedbed, both models. Class: false green.

**How it showed.** A wrong twelfth address gave exit status 0 and "0 differed".

**Cause.** Twin runs compared the text for people, which ends in "and 4 more".

**Fix.** [The new comparison](../twin-runs-need-evidence.md) takes all that a value hands to serde. Its text only names it.

**Test.** `no_mutation_is_green_if_both_builds_draw_the_same`, which fails on the old comparison.
