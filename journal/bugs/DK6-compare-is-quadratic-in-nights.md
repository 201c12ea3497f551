# DK6. `compare` takes quadratic time in the number of nights

Status: open

**Found by** a tester, a model. Class: a smaller promise.

**Cause.** It rebuilds the set of all series for each night and group.

**Left to try.** Build it once. No fix has been tried.

**Case.** `tests/open-bugs/expect DK6`
