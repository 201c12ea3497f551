# DA4. `no-deadlock` passes a deadlock through a channel, a condition or a semaphore, and nothing tests that it knows `dashmap`'s locks

Status: open

**Found by** a reader of the project's records, a model. Class: a wrong pass.

**Cause.** Such a wait looks like an idle worker's.

**Left to try.** Give no answer for locks that were not tried. No fix has been tried.

**Case.** `tests/open-bugs/expect DA4`
