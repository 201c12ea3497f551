# DO10. The `discv5` crate's list lacks two symptoms of an opener that fails requests

Status: open

**Found by** a reader of a red night of the `discv5` crate, a model. Class: a wrong answer.

**Cause.** The dropped session fails a request seconds later.

**Left to try.** List them. No fix has been tried.

**Case.** `tests/open-bugs/expect DO10`
