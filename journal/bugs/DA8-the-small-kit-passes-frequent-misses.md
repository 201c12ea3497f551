# DA8. With `tries`, the small kit passes lookups that often miss, and it only measures a bug that heals within `settling`

Status: open

**Found by** a reader of the project's records, a model. Class: a wrong pass.

**Cause.** It has no bound on the share that is missed.

**Left to try.** A declared bound on that share. No fix has been tried.

**Case.** `tests/open-bugs/expect DA8`
