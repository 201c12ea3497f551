# DA16. On a full disk, `run` writes no report, and exits 1 although its runs pass

Status: open

**Found by** a reader of the project's records, a model. Class: a smaller promise.

**Cause.** Only `sweep` and `wait` hold room back.

**Left to try.** Do so too. No fix has been tried.

**Case.** `tests/open-bugs/expect DA16`
