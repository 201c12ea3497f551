# DA17. Odd seeds have fewer faults, so one test caught its bug in 226 of 600 seeds, against 354

Status: open

**Found by** a reader of the project's records, a model. Class: a smaller promise.

**Cause.** The dial is turned down by default.

**Left to try.** Turn it down only on request. No fix has been tried.

**Case.** `tests/open-bugs/expect DA17`
