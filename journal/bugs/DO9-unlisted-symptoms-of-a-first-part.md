# DO9. The `discv5` crate's list lacks two symptoms of its reading only a first part

Status: open

**Found by** a reader of a red night of the `discv5` crate, a model. Class: a wrong answer.

**Cause.** The part is read on resuming, or after a restart.

**Left to try.** List them. No fix has been tried.

**Case.** `tests/open-bugs/expect DO9`
