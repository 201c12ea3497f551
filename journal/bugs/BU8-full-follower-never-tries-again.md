# BU8. A full follower can stay behind after deletions although the state fits

Status: open

**Found by** a tester of the fix of [BE4](BE4-full-follower.md), a model.

**How it shows.** The ledger shrinks to 18 MiB, and the follower has 27, of which 17 are in tables. It never tries to rejoin. Restarted on the same disk, it follows at once.

**Cause.** It compares the leader's whole state with only its own tables, and asks whether that is smaller, not whether it fits.

**Fix.** None has been tried. Left to try: rejoin once the state fits its room.

**Test.** The expected failure `ledger/full-follower-never-tries-again.py`.
