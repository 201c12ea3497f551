# TW6. A regression of 0.2.0 was stale if its fix changed a timer's length

Status: fixed

**Found by** a tester of the fixes to adapted replays.

**How it showed.** Of 11 failures that 0.2.0 had kept, 6 were stale once fixed, as "recorded by another release". Five fixes shortened a timer, and one dropped a write.

**Cause.** Under other rules, the two logs must agree up to something that a node does differently, and their common events must keep their times from there to the last decision. A timer of another length counted as that difference, and then as a common event that had moved. A sync
did not count as a node's doing.

**Fix.** The first difference is not compared again if it is a timer. A sync that is gone or new is a node's doing, and one that both logs have must still keep its time. The half about syncs has no test.

**Test.** `stale::a_schedule_of_other_rules_confirms_a_fix_that_shortens_a_timer`, which was seen to fail without the fix.
