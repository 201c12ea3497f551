# BU6. A coordinator whose disk is a little too small is sent the whole state again and again

Status: open

**Found by** a tester of the fix of [BE4](BE4-full-follower.md), a model.

**How it shows.** With room for between three quarters of the state and all of it, a copy fails for lack of space about once a second, without end.

**Cause.** `copy_bytes` allows a quarter for replaced rows, but builds do not shrink in a copy. A failed copy is not remembered.

**Fix.** None has been tried. Left to try: count builds whole, and wait after a failed copy until the state or the room has changed.

**Test.** The expected failure `ledger/state-is-sent-without-end.py`.
