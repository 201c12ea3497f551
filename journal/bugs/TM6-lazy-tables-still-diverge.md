# TM6. Two more kinds of lazy table make a shared function `diverged`

Status: open

**Found by** a tester of the fixes to hosting.

**How it showed.** An array that is made by way of a `Vec`, and a `Vec` of `OnceLock`s that are filled one by one, each diverged in 100 of
100 seeds.

**Cause.** [K13](K13-correct-code-fails.md)'s fix noted a table only if the call kept memory, but a block that is freed again moves later
addresses too. And it sees only statics.

**Fix.** The first is fixed: any allocation counts. So a function that allocates and also caches the processor's features now runs once in
each boot. The second is open. Seeing it means comparing the node's side heap around each real call, and knowing which of its words
correspond in another boot. Such a run is `diverged`, and never a pass.

**Test.** `sharing::neither_a_lazy_table…` now has the first kind. The second is in `tests/open-bugs`.
