# DR3. The viewer blames a loss on its node's latest impairment of any kind

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** Only the latest change is kept.

**Left to try.** Keep one for each kind. No fix has been tried.

**Case.** `tests/open-bugs/expect DR3`
