# BU6. A coordinator whose disk is a little too small is sent the whole state again and again

Status: fixed

**Found by** a tester of the fix of [BE4](BE4-full-follower.md), a model.

**How it shows.** With room for between three quarters of the state and all of it, a copy fails for lack of space about once a second, without end.

**Cause.** `copy_bytes` allows a quarter for replaced rows, but builds do not shrink in a copy. A failed copy is not remembered.

**Fix.** Chunks count whole. A coordinator also remembers what its last copy had taken when it ended. It is sent no other until it has more room than that, or something has been removed from the state, so no estimate
decides that a copy is repeated. The spare room was counted as room for a copy, and yet was held throughout. It is now lent to the copy.

**Cost.** While a copy is under way, a disk holds no room back.

**Test.** `a_state_that_has_not_fitted_is_sent_again_only_once_something_has_changed`, with builds, with verdicts, and with two disks that are just large enough. It failed before the fix. The tester's case is right now.
