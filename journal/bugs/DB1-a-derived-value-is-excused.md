# DB1. Twin runs excuse a wrong value that depends on a random one

Status: limit

**Found by** a reviewer of the design, a model. Class: false green.

**How it showed.** Both builds drew the same keys, and the new one put 15 in 16 in another bucket. 200 seeds gave exit status 0.

**Cause.** A value was excused if other draws change it. Nothing asked whether the two builds had drawn differently.

**Fix.** In [the new comparison](../twin-runs-need-evidence.md#draws) each deed has a digest of the words that its node has drawn. Nothing is excused until those differ.

**Test.** `no_mutation_is_green_if_both_builds_draw_the_same`, which fails on the old comparison.

**Cost.** An edit that swaps two draws, or draws once more from a generator of its own, now needs entries.

**Limit.** If the same edit also changes the number of draws, a wrong function of a draw shows only if it leans.

No case: both builds then give values that the old one is seen to vary, and no observation of outputs tells a redraw from a wrong function.
