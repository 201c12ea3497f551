# DC4. A test of a sweep's length of time fails on two busy cores

Status: open

**Found by** a tester, a model. Class: a gap in the tests.

**Cause.** Only two runs start within its 4 s.

**Left to try.** Give its workers two slots each. No fix has been tried.

**Case.** `tests/open-bugs/expect DC4`
