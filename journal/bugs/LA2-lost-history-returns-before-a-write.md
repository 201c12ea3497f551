# LA2: A disk from a lost history is merged if it returns before the new one has a write

Status: fixed

**Found by** the model's long search, at seed 337,883, once the walks had their late pieces back.

**How it showed.** A coordinator rejoined with applied entries that the others had lost, since they had no write yet that could
show a fork. They then elected a leader without those entries, and it overwrote them. On real coordinators, by reading, Raft skips
a leader's entries up to those that it has applied, which merges the two histories as in G1.

**Cause.** Only rejoining looked for a fork.

**Fix.** A follower checks each append against its last applied entry. If the leader's log cannot have that entry, it refuses and
rejoins again, which finds the fork. A leader that sends a snapshot instead still replaces the lost history without a word, but
merges nothing.

The 21,000 walks that CI makes had passed, so the exclusion had first been lifted on too little evidence. With the
check in nearly its final form, a million walks of three coordinators passed. Those of five were stopped unfinished, with no failure.

**Test.** `a_disk_that_returns_before_the_new_history_has_a_write_is_not_merged_with_it` and
`the_rule_holds_in_a_walk_that_once_broke_it`. Both run the product's check in the model. No test stages it on real coordinators.
