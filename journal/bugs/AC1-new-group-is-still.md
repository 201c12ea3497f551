# AC1. `compare` passed a new group, and `--bisect` blamed code that had only an older bug of its check

Status: fixed

**Found by** a tester of a team's first week.

**How it showed.** A new bug that needs a restart was `STILL`, "from 0 of 60 to 7 of 60 runs", beside a known one that needs none.

**Cause.** In one fresh run of hundreds, the old bug seemed to need a restart, since its other decisions found no event without that. One such run decided.

**Fix.** Beside failures that differ only in the fault that they need, fresh runs have the stored bug only if three have its group, at a third of its former rate or more. Fewer give "cannot tell": `compare` says `NEW`, `--bisect` skips, and `keep --confirm` accepts the fix once the other bug is listed under both ids. A better test of need would not do, since a restart can truly bring on the old bug. That one bug has several ids is K23.

**Cost.** A failure that only fresh runs find, and that needs a fault, takes three finds or all the runs.

**Test.** `false_fixes::an_old_bug_that_seldom_needs_a_restart_is_not_a_new_one_that_always_does`.
