# DD10. `preempt-in` does not link with mold

Status: open

**Found by** a reader of other software's documents, a model. Class: no answer.

**Cause.** Its linker script has `PROVIDE`.

**Left to try.** Define those symbols in another way. No fix has been tried.

**Case.** `tests/open-bugs/expect DD10`
