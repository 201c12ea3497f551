# DA9. A regression that 0.2.0 kept for an unnamed wait "fails in another way" when its own bug is back

Status: open

**Found by** a reader of the project's records, a model. Class: a wrong answer.

**Cause.** The wait is compared by a name that it lacked.

**Left to try.** Compare it without its name. No fix has been tried.

No case: none has been written, since it needs a build of 0.2.0. It was only read.
