# DG1. The scenario's clocks stand still while no node has a turn

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** A node publishes a lease of a second, and never renews it. After 60 s, `lease > SystemTime::now()` held in the scenario, and a `never` over such a `state` passed.

**Cause.** The scenario's kernel took the time of the latest turn. A `state` was refused only for `view.now()`.

**Fix.** The simulator keeps the time in a `RunClock`, which the host shows to all code that is no node's. A check that looks back at an event sees the time of that. A `state`, or the test of a `published` value, is refused if it reads any clock twice running. One reading is let through, since libraries seed themselves so.

**Test.** `clocks` in the canaries' `scenarios`. Three of its five failed without the fix, and two guard against new mistakes.

**Cost.** One store whenever time moves. A test of a `published` value that reads a clock must become a `state` with `has_reached`. A scenario that gives its own time to nodes gets other hashes.
