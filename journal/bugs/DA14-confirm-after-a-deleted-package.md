# DA14. `keep --confirm` exits 101 once a recorded package or feature has been deleted

Status: open

**Found by** a reader of the project's records, a model. Class: a stall or a crash.

**Cause.** It compiles by the stored recipe.

**Left to try.** Compile without what is gone, or say what to pass. No fix has been tried.

**Case.** `tests/open-bugs/expect DA14`
