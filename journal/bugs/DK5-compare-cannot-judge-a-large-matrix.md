# DK5. `compare` has no answer for thousands of combinations with measurements

Status: open

**Found by** a tester, a model. Class: no answer.

**Cause.** Only 20,000 pairs of a cell and a name are kept.

**Left to try.** Limit the names in each cell, and keep those with tolerances. No fix has been tried.

**Case.** `tests/open-bugs/expect DK5`
