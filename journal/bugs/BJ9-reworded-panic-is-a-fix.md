# BJ9. An unfixed panic with a reworded message passed for a fix about once in 50

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** An edit changed "is taken" to "is in use". `--adapt` passed, although 20 fresh runs had that panic.

**Cause.** Other failures counted only from a third of what the old rate predicted, and a rate that rests on five failures is sometimes three times too high.

**Fix.** One unlisted failure of the same check, in words that the old build's runs never had, makes the trial stale. So a true fix beside a rare, unlisted panic needs that one listed, or `keep --confirm`.

**Test.** `a_panic_that_the_old_build_never_had_may_be_the_same_bug_however_rare_it_is`, which was not run without the fix. The tester's script was.
