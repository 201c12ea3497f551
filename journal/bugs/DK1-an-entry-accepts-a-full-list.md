# DK1. An entry for "more kinds than a run lists" accepts any change

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: false green.

**How it showed.** Nodes published 40 random numbers, and an edit drew once more. The report offered an entry for the full list, with which a later regression gave exit status 0.

**Cause.** A run kept 64 differences and turned the last into a marker, which could be accepted like any other.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) lists 1,000. A run that has more is not compared whole, which gives 106 whatever is accepted.

**Test.** `many_drawn_numbers_need_no_entry_and_no_entry_accepts_a_full_list`, which fails on the old comparison.

**Cost.** Nodes that draw anew in over about 500 distinct fields get 106, since drawn leaves take places too.
