# DM2. `compare` tried the old bug in place of the new one

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** A new bug in a listed group needed 30 nodes, and made eight more of twelve seeds fail. `compare` said `STILL`, with status 0.

**Cause.** It tried only shrunk schedules. The old bug was the smaller, so every example had shrunk into it.

**Fix.** A seed that has begun to fail is also tried under its run's own schedule. An example of the sample that has shrunk into other words is tried under that schedule too, and otherwise shrunk again in its own words. Counting it as untried was rejected, since a message that shows a varying state would then give 106 every night. So was keeping the words in every run, as in [TI2](TI2-shrinks-into-a-known-bug.md). With fresh seeds and the very same words the two bugs have one symptom, which is [K22](K22-alike-bugs.md).

**Test.** `compare::a_new_bug_in_other_words_is_new_although_its_examples_shrink_into_the_old_one` and `compare::a_seed_that_has_begun_to_fail_is_tried_under_its_own_schedule`.

**Cost.** Two more executions of each such run, and up to a quarter of a budget for one in other words. With the same seeds, an edit that moves races gives 106 more often.
