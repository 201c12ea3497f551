# BU7. One restart of the leader makes a full follower spend its spare room

Status: fixed

**Found by** a tester of the fix of [BE4](BE4-full-follower.md), a model.

**How it shows.** Builds outgrow one disk of three, the leader restarts, and the builds are deleted. That follower stays out, with no room to catch up.

**Cause.** While no majority has room without it, the leader sends the whole backlog, although that cannot fit. With three, every failover is such a time.

**Fix.** A follower that a majority needs is sent what it has no room for only if all the applied entries that it lacks fit, with its spare room, or else the state does. Entries that are not yet applied do not count,
since a deletion may wait behind them. A follower also gives its room when it refuses entries, so that a new leader knows it before it sends any.

**Cost.** While it is needed and its backlog is withheld, the leader reads up to half of that follower's room from its log at each try.

**Test.** `a_follower_that_the_majority_needs_is_sent_its_backlog_only_if_that_fits_whole`. It was seen to fail with the fix switched off. It also caught the first form of the fix, which went by the
commit index in the message, and a new leader has none. The tester's case is right now.
