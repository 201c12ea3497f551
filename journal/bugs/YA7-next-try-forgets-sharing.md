# YA7. An audit's next try made up for one in which sharing showed

Status: fixed

**Found by** a tester of the audits.

**How it showed.** Five of 24 sweeps exited 0, although they listed attempts whose logs differed without sharing. Their audits took about 0.3 s.

**Cause.** Such an attempt only used a try, and the next one made no repeat without sharing if it was a little slower. A search's repeats depend on its time in the same way.

**Fix.** A match after such an attempt abandons the audit. A search raises its alarm, so no later try can pass.

**Test.** `a_match_does_not_make_up_for_an_attempt_in_which_sharing_showed`.
