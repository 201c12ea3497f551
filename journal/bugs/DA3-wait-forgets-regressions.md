# DA3. `wait` was green for a sweep whose kept regression fails

Status: fixed

**Found by** a reader of the project's manual, a model.

**How it showed.** `sweep --detach` exited 100, and `wait` for that sweep exited 0.

**Cause.** Only the submitting command has the package, and it tried the regressions beside the runs.

**Fix.** With a cluster it [tries them first](../one-judge-of-kept-regressions.md), on every core, and the sweep stores those that did not pass. Every reader adds them to its objections.

**Test.** `sweep::nights::a_sweep_tries_the_kept_regressions_of_its_build`.

**Cost.** The cluster starts once the trials have ended.
