# DP4. A large night's examples can keep thousands of decisions, and two defects read as 18 groups

Status: open

**Found by** a night on 320 cores, read by a tester, a model. Class: a smaller promise.

**Cause.** Half of its failures spend their budget for shrinking.

**Left to try.** Replay a run once for all its failures, and spend what that saves. No fix has been tried.

**Case.** `tests/open-bugs/expect DP4`
