# OE4. `cluster backup --data` upgrades the directory that it saves

Status: fixed

**Found by** a tester of the fixes of [replaced processes](../replaced-processes.md), a model, before 0.7.0 was released.

**How it showed.** 0.6.0 could no longer start on a directory that had been saved.

**Cause.** Opening a store stamps its format.

**Fix.** A directory of an earlier format is refused, and so cannot be saved in this way.

**Test.** The end of `a_replaced_majority_says_what_it_has_saved_and_that_can_be_restored`. It was not run without the fix.
