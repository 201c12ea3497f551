# K53. Code that spins without a call never ends

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A thread that spins on an atomic until another sets it is `inconclusive`, unless its package is in `preempt-in`.

**Cause.** A thread loses the processor only at a point, and such a loop has none.

**Fix.** None. A timer would stop it at a place that differs between executions. Trapping the `pause` instruction would be repeatable, but
every lock and channel executes hundreds before it waits, at a signal each, and a loop need not contain one. That was not tried. The run is
never a pass.

**Test.** `tests/open-bugs`.
