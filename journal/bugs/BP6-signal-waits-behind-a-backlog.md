# BP6. A node that gets `SIGTERM` during a pause first serves everything that waited

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong failure, and wrong pass.

**How it showed.** A worker that was paused and signalled reported once more before it died or ran its handler. On Linux it runs no code first.

**Cause.** The signal was queued behind the rest of the turn and the other inputs.

**Fix.** Signals come first among the inputs that waited, and no thread runs until all are pending. One that ends the process comes before the rest of the turn too. A handler still runs after that rest, whose calls have had their answers ([BP9](BP9-pause-at-an-event-stops-the-clock.md)).

**Test.** `signals::a_signal_comes_before_all_that_waited_through_a_pause`. It failed without the fix. The first case now passes.
