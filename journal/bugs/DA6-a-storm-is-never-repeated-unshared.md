# DA6. A run of over 2 million events is never repeated without sharing, so what a shared function leaves behind in it is unseen

Status: open

**Found by** a reader of the project's records, a model. Class: a wrong pass.

**Cause.** That repeat would take over ten times as long.

**Left to try.** Repeat one storm after the report. No fix has been tried.

**Case.** `tests/open-bugs/expect DA6`
