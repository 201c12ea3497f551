# AA29. A killed restore leaves six keys in a hidden directory, which can block the next restore

Status: fixed

**Found by** a reader of the journal, and shown by a tester of suspected losses in the fleet.

**How it showed.** After SIGKILL the keys stayed, and a second restore into that directory exited 2.

**Cause.** The directory in which a restore works had no name or lock by which another could know it.

**Fix.** It has both, and the next restore in or beside that place removes it. A local sweep already did the same with its keys.

**Test.** `a_restore_removes_what_a_killed_one_has_left_but_not_what_one_is_using`.
