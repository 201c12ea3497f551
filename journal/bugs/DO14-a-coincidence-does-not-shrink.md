# DO14. A failure that needs a coincidence among many nodes does not shrink

Status: open

**Found by** a reader of a red night of the `discv5` crate, a model. Class: a smaller promise.

**Cause.** Each removal moves its instant, and deletion gets about nine replays.

**Left to try.** Keep the failing node's inputs fixed while removing the rest. No fix has been tried.

No case: none has been written. It showed in DO1's false alarm, which is mended, and needs another failure that takes a coincidence.
