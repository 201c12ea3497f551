# F13: `cluster status` says that a coordinator follows a leader that is dead

Status: fixed

**Found by** the tester who checked clients' records, and a tester of the operator's tools.

**How it showed.** The last coordinator of three still said `following coordinator 1` after 40 s.

**Cause.** Raft keeps its last leader until another is elected.

**Fix.** A follower that has accepted nothing from a leader for 2 s says that it waits for a majority.

**Test.** `a_follower_that_hears_no_leader_says_so`.
