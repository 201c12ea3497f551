# NV6. `branch --drop` calls a failure avoided that a retry only puts off

Status: fixed

**Found by** a tester, a model. Class: false claim. It was in no release.

**How it shows.** A node sends again after 2.5 s, and each copy breaks a `never`. With the first dropped, the command said "the file's failure is avoided", above ten branches of ten that had it later.

**Cause.** A failure counts as the file's own only up to 2 s after its time. The counts named that time, and this sentence did not.

**Fix.** It says "is avoided, or put off past" that time, and the manual and the description of the JSON's `avoided` give the rule.

**Test.** An assertion on that wording in `a_later_failure_is_not_taken_for_the_one_before_it`. It was not run without the fix.
