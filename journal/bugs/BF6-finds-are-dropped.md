# BF6. Beside a listed twin, a confirmed regression says "not found" although a fifth of its fresh runs have its own group

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** "The test is red if the bug is back" (`failures.md`). Beside a twin, fewer finds than a third of the former rate "give no answer" (`internals/verdicts.md`).

**How it showed.** A bug that needs a restart was kept, fixed and confirmed beside a listed bug of the same check that needs none. It came back at a fifth of its rate: 38 of 200 runs had its very id.
The kept regression was green, and `--bisect` said "PASS the failure was not found in 692 runs". Every time. This is not XA1, since the fresh runs do find it.

**Control.** With the listed bug mended and nothing else changed, `--bisect` says "FAIL this code has the failure".

**Cause.** In `Siblings::finding` (`seedbed-runner/src/fix/siblings.rs`), once a twin is accepted, any number of finds below a third of the old rate falls to the last arm and is forgotten. `keep --confirm` had seen none.

Class: wrong pass. Trigger: `keep --confirm` beside a listed twin, which the manual advises, and a bug that returns in part.

**Fix.** Any find of its own group is at least stale, unless that very group was listed when the fix was confirmed, and was found then.

**Test.** `false_fixes::a_confirmation_beside_a_listed_twin_does_not_cover_the_bugs_own_group`.
