# ME7. A short sweep advised removing 27 known failures

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** Each entry that 20 runs had not matched got a line that said to remove it if it is fixed.

**Fix.** One line counts them, says how many runs there were, and that a rare bug can miss a sweep. An entry that names a new group and does not cover it gets a line of its own, which says what it lacks.

**Test.** `the_page_of_a_sweep_that_is_only_inconclusive_shows_no_failure_and_gives_each_reason`.
