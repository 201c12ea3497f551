# TQ10. Where nodes have random timeouts, the true fix of a common bug was stale

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** An election with random timeouts counted an old vote, which one seed in 40 finds. Its fix was stale, as one whose failure "needs rare random values".

**Cause.** The measurement replays the schedule with other values. Other timeouts give another conversation, so the decisions miss their events, and the failure seems rare.

**Fix.** If it seems too rare, the failure's build also counts how often other seeds have it with schedules of their own, among the same nodes. A fix must pass three times as many of those. Passing a fix that draws what the bug drew was rejected, since a draw from
a generator of the node's own leaves no trace.

**Cost.** Up to 15,000,000 more events to measure. If two bugs share the group and the stored one is far rarer, the tries are as few as the common one needs. A fix that also changes the conversation is still stale for its unmatched decisions, as the manual says.

**Test.** `trials::a_common_bug_whose_schedule_suits_few_values_is_tried_with_new_schedules`. It fails with the command of a4b9cde2. An older test made a failure too rare by writing its measurement, and now writes this one too.

A review found that this test and TR3's never reached the new tries with the bug there, since the search's other seeds found it first. Both now turn those off, and demand the tries' own message.

**Later.** Fresh runs are now the only measurement (see [rediscovery](../rediscovery.md)). A group with a far commoner bug is in [XA1](XA1-edit-makes-a-bug-rarer.md).
