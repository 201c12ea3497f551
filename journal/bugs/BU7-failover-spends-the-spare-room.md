# BU7. One restart of the leader makes a full follower spend its spare room

Status: open

**Found by** a tester of the fix of [BE4](BE4-full-follower.md), a model.

**How it shows.** Builds outgrow one disk of three, the leader restarts, and the builds are deleted. That follower stays out, with no room to catch up.

**Cause.** While no majority has room without it, the leader sends the whole backlog, although that cannot fit. With three, every failover is such a time.

**Fix.** None has been tried. Left to try: withhold a backlog that cannot fit whole even then, since it restores no majority.

**Test.** The expected failure `ledger/failover-spends-the-spare-room.py`.
