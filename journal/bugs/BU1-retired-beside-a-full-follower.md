# BU1. Of five, a coordinator that was retired before another's disk filled is not taken back until that one has room

Status: open

**Found by** a tester of the fixes to the fleet, a model.

**How it showed.** The ledger had outgrown the fifth coordinator's disk. Another was killed, retired and started again. It stayed retired, and the leader recalled and retired it in turn. When a third then died, the three
that had room elected nobody.

**Cause.** Every voter must store the recall before the promotion, or it could go on vouching for the retirement. The full one cannot, since the recall lies behind the entries that it has no room for. Before
[BE4](BE4-full-follower.md)'s fix its disk failed instead, and the same stall followed. The futile recalls came with that fix.

**Fixed.** While a voter has no room, nobody is retired or recalled. One that dies meanwhile therefore comes back as after any restart, and no recall holds up the others' restarts. The cost is that while one is full and
another is dead, a third that restarts waits for the dead one, as it does beside two that are down. `nobody_is_retired_while_a_voter_has_no_room_to_store_its_recall` failed before the fix, and the tester's case is right now.

**What remains.** In the other order, the retirement is in force before the disk fills. The retired one then stays out until sweeps are deleted or the full one is given room, and one more death stalls the rest. Nothing is lost.

No fix for that was built. The full one would have to give up its vouching by a promise in place of an entry. That loosens the rule for promotions, which was to stay as strict as it is, and the rejoin rule's model would first have to show it safe. [Rejoining from three running peers](../running-majority.md) has passed a model, and would end retirement for five altogether.

**Test.** The expected failure `ledger/retired-beside-a-full-follower.py` has that order.
