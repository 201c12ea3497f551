# DD3. Scenarios that share a seed vote as if they were independent

Status: fixed

**Found by** a reader of the assumptions, a model. Class: false alarm.

**How it showed.** With one seed of 20 scenarios, one more random draw was a change in 30 nights of 30.

**Cause.** Each pair of a seed and a scenario had a vote, but nodes' draws follow from the seed alone.

**Fix.** A seed has one vote.

**Test.** `a_seed_has_one_vote_however_many_tables_and_scenarios_run_it`.

**Cost.** A change needs 14 distinct seeds. With fewer it gives 106.
