# TQ2. After an edit had changed a panic's id, its bug counted as gone

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** An `unwrap()` moved within its line. `--bisect` called the commit good, although the stored schedule panicked there. If the race had moved too, `--adapt` passed.

**Cause.** The search dropped every failure that did not have the very same signature.

**Fix.** A panic is *akin* to the stored one if it has the same words and circumstances, and differs only in its place ([TW2](TW2-extracted-function.md)). The search still looks for the stored one, and if it has met only one that is akin, the schedule is stale. Counting it as the same
was rejected: `--bisect` would blame the commit that brought a second `unwrap()`. A kept regression is green if that panic is listed as known.

The cost is that `--bisect` skips a commit that has only a like panic, and that `--adapt`, which reads no list, is stale while one is near. A renamed check is covered by [TQ7](TQ7-scenario-edits-count-as-fixes.md), and other words by [TR2](TR2-rare-luck-passes.md).

**Test.** `edits::a_panic_whose_id_an_edit_has_changed_is_not_gone`. It fails with the command of a4b9cde2.
