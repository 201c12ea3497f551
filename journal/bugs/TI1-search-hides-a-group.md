# TI1. A complete search reported one of two groups, so listing it hid the other

Status: fixed

**Found by** a tester of the core.

**How it showed.** One bug broke a `check` after a duplicate, and another after a restart. The search reported one group. With that listed it was complete and green, while `guided` was red.

**Cause.** A search kept one example for each signature. The group of a scenario's own check also names the fault that it needs, which only shrinking shows.

**Fix.** For such a check it keeps an example for each set of kinds of fault that an attempt had. An attempt with a restart may fail from the other bug all the same, so it also keeps up to four
wordings of the message for each set. Examples that shrink into one group are merged, as before. The cost is a few more shrinkings in a search that fails. Two bugs with one message could still hide each other,
until [UA7](UA7-search-hides-a-bug-that-needs-a-fault.md).

**Test.** `verdicts::bugs_of_one_check_that_need_different_faults_are_each_reported` in `seedbed`'s `exhaustive`.
