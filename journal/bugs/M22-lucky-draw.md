# M22. `--adapt` confirmed a fix if the bug needed a random value

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A node mishandled an id that begins with a zero byte. After an edit that draws one more number first, 7 of 7 schedules passed.

**Cause.** A draw is not a decision, so a schedule without decisions was never stale, and the search never varied what nodes draw.

**Fix.** An attempt can salt the nodes' random values while events keep their ids. The failure's own build counts how many salts it takes for the
shrunk schedule to fail five times, and changed code must pass three times as many. `keep` stores the count. It is measured when a failure is adapted or kept,
so sweeps pay nothing. A failure that needs no luck costs 5 and 15 attempts, and one of 1 in 256 about 1,300 and 3,900.

A failure that comes fewer than three times in 3,000,000 events of tries is stale whenever it passes, and `keep` warns of it. Counting each turn's draws was considered, and not built. It would
cover any odds, but a generator that a node seeds once makes no draw that the simulator sees, and most fixes change the count.

**Test.** `trials::a_failure_that_needs_a_random_value_outlives_another_draw_but_not_its_fix`.
