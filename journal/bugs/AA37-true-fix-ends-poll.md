# AA37. A true fix that ends a poll or skips a branch is stale. `--bisect` skips past a renamed site, and can blame a like failure

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

Class: wrong failure. Each of these says "cannot tell" of correct code, apart from the last.

| Part | What was tried | What is left |
| --- | --- | --- |
| A fix that ends a poll or skips a branch is stale | Two rules excused it, and both passed edits that fixed nothing (TO2, TW5) | Nothing. A loop with fewer rounds can give the same log as the fix. `keep --confirm` is the way back |
| `--bisect` skips past a renamed site | Asking whether the new build still has the site gave wrong answers both ways (RC5) | Storing the old build's table of sites, for which there has been no time |
| It can blame a like failure | Replaying without the declared fault (JB4) | Under the stored schedule, two bugs can give one log (K22) |

**Test.** Expected to fail: `tests/open-bugs/verdicts/fix-ends-a-poll.sh`.
