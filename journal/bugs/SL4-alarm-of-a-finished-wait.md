# SL4. A finished wait left an alarm, which made a search of correct code incomplete

Status: fixed

**Found by** the developer of [other times](../other-times.md), with which it was new. Two of 1,852 generated searches were complete without them, and not with them.

**Cause.** When a `lasting` rule held at one node, its wait still set an alarm for the next node's deadline. Nothing heard that alarm. But whether there was one depended on exact times, so the search saw an order that it could not bring about again.

**Fix.** A wait or watch that has held sets no alarm. No log changes.

**Test.** `scripts::a_lasting_rule_that_has_held_leaves_no_alarm_for_other_times_to_find` in `crates/seedbed/tests/exhaustive`, which is one of the two. The comparison of every script now demands that other times leave its search complete.
