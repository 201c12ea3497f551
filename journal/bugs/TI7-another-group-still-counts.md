# TI7. `compare` passed a new group, and `--bisect` blamed a commit that had only another

Status: fixed

**Found by** a tester of the core.

**How it showed.** With [TI2](TI2-shrinks-into-a-known-bug.md)'s two bugs, the example of the one that needs a restart "failed on the old build too", which had only the other. Its kept regression was "back" after its fix.

**Cause.** Any failure with the signature counted under the stored schedule itself, without the test of its needs that new schedules get.

**Fix.** It gets that test if its wording is not the stored one's. Giving it the test always, as was suggested, is wrong for code that has both bugs: without the restart that still fails, and the commit would be called good.
New schedules had that very mistake, so a failure without the fault now speaks against one with it only if both have the same wording. The tries with other random values and other crashes need the same test: without it they found the other bug, and the first version of this fix still blamed the commit. A kept regression asks the same before it says that its bug is back.

**Test.** `known::needs::a_bug_that_needs_nothing_is_not_a_stored_one_that_needs_a_restart`.
