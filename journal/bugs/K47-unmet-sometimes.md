# K47. An unmet `sometimes` is green if it stands in another crate, and no run has ever reached it

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** It was excused whenever every run had a known failure. And one was unknown until a run reached it, if it stood in another crate or in a function that a macro writes,
or if its name was chosen beside another, as in `if rare { "rare" } else { "common" }`.

**Cause.** The excuse guessed that the failure was to blame. The attribute looked for names in source text, which it gets before any is resolved.

**Fix.** An unmet `sometimes` has an id to list, and no other excuse. A `sometimes` takes a `Goal`, which [only a scenario's function can make](../finding-sometimes.md), so one that no scenario knows of does not compile.

**Test.** `known::sometimes`, `a_sometimes_that_never_held_is_excused_only_by_its_own_id`, and the examples of `goal!` that must not compile. Release 0.5.0 passed the case with two names.
