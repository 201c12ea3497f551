# LA8: A replaced leader took over the term that its replacement had won

Status: fixed

**Found by** a developer, who read how openraft treats votes in order to fix [LA7](LA7-one-ballot-elects-two-processes.md).

**How it showed.** It was read, and then staged on a real coordinator whose peers a test plays. A leader is paused and replaced, and the replacement wins a later term. The old process wakes, and
reaches a peer that has an old address for it and never saw it replaced. That peer refuses its entries and names the later vote. The old process then led in that term, with no election and with its old
log. Its entries had the ids of saved ones.

**Cause.** openraft adopts a higher vote from a refused append as it is. If that vote is marked as won and names this coordinator, it starts to lead. It guards against this only in answers to a
request for a vote. The model could not find it, since its votes have no such mark, and a higher one always makes a follower.

**Fix.** A vote of this coordinator's that is later than the one on its disk is another process's, so it never reaches openraft. The coordinator rejoins instead, as after meeting a stranger. The comparison with the
disk keeps a late answer to its own earlier term from causing that.

The first attempt only removed the mark. openraft then neither led nor campaigned again, and the test hung.

**Test.** `a_replaced_leader_does_not_take_over_the_term_that_its_replacement_won`, which fails without the fix.
