# DA13. Deletions fail if the program that filled a disk also takes the room that the store frees

Status: open

**Found by** a reader of the project's records, a model. Class: a stall or a crash.

**Cause.** The store frees its spare file before it writes.

**Left to try.** Write into that file, or answer with an error. No fix has been tried.

**Case.** `tests/open-bugs/expect DA13`
