# DR2. The story of a reply to another request can show no such reply

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** It is not known whether the polished example still has the defect.

**Left to try.** Trace that example. No fix has been tried.

**Case.** `tests/open-bugs/expect DR2`
