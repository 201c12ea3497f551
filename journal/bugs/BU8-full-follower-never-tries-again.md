# BU8. A full follower can stay behind after deletions although the state fits

Status: fixed

**Found by** a tester of the fix of [BE4](BE4-full-follower.md), a model.

**How it shows.** The ledger shrinks to 18 MiB, and the follower has 27, of which 17 are in tables. It never tries to rejoin. Restarted on the same disk, it follows at once.

**Cause.** It compares the leader's whole state with only its own tables, and asks whether that is smaller, not whether it fits.

**Fix.** It also rejoins when the state fits its room and the leader has applied a removal that it has not. Fitting alone was not chosen: a follower that another program has left low would give up its vote at every
write, which was [BM1](BM1-low-follower-gives-up-its-vote.md).

**Test.** `a_follower_comes_back_for_a_state_that_fits_although_it_is_larger_than_its_own`, which keeps the first builds, the last ones or none. It failed before the fix. The tester's case is right now.
