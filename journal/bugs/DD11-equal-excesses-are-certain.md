# DD11. Equal excesses count as certain

Status: fixed

**Found by** a reader of the assumptions, a model. Class: false alarm.

**How it showed.** With two seeds and a measurement that is 1 or 2 at random, a harmless edit was red in 5 nights of 64.

**Cause.** Student's test gives a chance of zero if all seeds have one excess, and small counts tie.

**Fix.** The chance is Hoeffding's bound on the sum under random signs, which holds with ties.

**Test.** `equal_excesses_are_red_only_once_chance_would_seldom_give_so_many`.

**Cost.** Red takes at least 11 seeds, and fewer give 106.
