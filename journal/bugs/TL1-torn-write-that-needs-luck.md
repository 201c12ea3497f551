# TL1. Since TF4's fix, a torn write passes for fixed if it also needs a random value

Status: fixed

**Found by** a tester of the latest fixes to regressions. No release had it.

**How it showed.** The bug needed an id of 1 in 256 and a crash that keeps one write. After an edit that stores a random tag first, `--adapt` passed and the kept regression was green.

**Cause.** TF4's fix left a crash's other writes to the tries, and each try varies one thing. Those with other values kept the wrong writes, and those with other writes had the wrong value.

**Fix.** Other writes are left to the tries only if the measurements show that no value of the nodes matters, and that the scenario's either do not matter or are the same. Otherwise the schedule is stale, as before TF4's fix, and `--bisect` skips the
commit. So the true fix of such a bug is stale again, as is that of a schedule without measurements. Varying both at once would confirm it, at the product of the two odds. That was not built.

**Test.** `trials::a_fix_that_changes_a_crashs_writes_is_confirmed_and_an_edit_that_only_moves_them_is_not`, with a measurement that the test writes. It was not run without the fix.

The tester's case was rerun with the fixed command, and `--adapt` was right. Its kept regression was compiled from source without the fix, and was still green, so that half has not been confirmed on the case.
