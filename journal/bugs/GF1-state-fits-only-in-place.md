# GF1. A full follower stays out while the ledger would fit only in place of its own copy

Status: open

**Found by** the developer who fixed [BE4](BE4-full-follower.md), a model.

**How it shows.** A follower's disk fills, and more is written than its spare room holds. Some sweeps are deleted, but what is left is larger than the room
beside its old state. It goes on saying that it has no room. Started on an empty directory, it catches up.

**Cause.** A new state is received beside the old one, so that a transfer which is cut short changes nothing.

**Why no fix exists.** The entries do not fit and the state does not, so part of the old state would have to go first. That disk may be the last that holds a
verdict by the time the copy is cut short, and the ledger promises to keep a verdict as long as one disk has it. Only an operator may give that up. Copying only
the difference would help where that is small, and leave the rest as it is.

**Test.** The expected failure `ledger/state-fits-only-in-place.py`.

**Left to try.** Copy only the difference.
