# DA19. An open sweep of 0.4.0 closes very slowly after an upgrade

Status: open

**Found by** a reader of the project's records, a model. Class: a smaller promise.

**Cause.** Each of its runs uses three tries.

**Left to try.** End it at once. No fix has been tried.

No case: none has been written, since it needs an open sweep of 0.4.0. It was only read.
