# DR1. The story of an ignored delivery can mark the event after it

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** `delivery-handled` makes its duty later, and the duty's position is the subject.

**Left to try.** Test that each stock check's subject is the event that its message names. No fix has been tried.

**Case.** `tests/open-bugs/expect DR1`
