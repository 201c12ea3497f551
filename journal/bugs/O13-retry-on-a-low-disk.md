# O13: On a low disk, a retried job cannot get the result of a stored sweep

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** `sweep --key` was refused for want of space, although its sweep had passed.

**Cause.** Every `Submit` was refused before it was known to be a repeat.

**Fix.** Only a sweep that does not exist needs room.

**Test.** `a_low_disk_refuses_a_new_sweep_but_not_a_repeated_one`.
