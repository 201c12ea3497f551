# DR5. A report of twin runs says far down why it is not green

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** Its top shows only the counts of verdicts.

**Left to try.** Put the objections first. No fix has been tried.

No case: none has been written. It was seen in a browser, on a report of the former comparison, and has not been looked for since.
