# AI4. A leader with a larger disk fills its followers' disks, and then nothing can be read or deleted

Status: fixed

**Found by** a tester of the ledger and its store.

**How it showed.** The leader had 1,600 MiB and its followers 1,200. A submission hung, a follower had no byte free, and nobody led.

**Cause.** Only the leader's disk was asked.

**Fix.** A follower gives its room in each answer to an append or a heartbeat. A write must fit the leader's disk and those of a
majority that answers. Asking all was not chosen, since the cluster promises to carry on while one is out of space.

**Test.** `a_leader_takes_only_what_a_majority_has_room_for`, which failed before.

The refusal now says "a coordinator's disk". The outside check matched the old words, so it was run with the new ones. Its promises on low and
full disks then held.
