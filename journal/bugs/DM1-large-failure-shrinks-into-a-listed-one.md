# DM1. A large failure shrank into a listed one, and the night was green

Status: fixed

**Found by** a tester of the commands that judge a night, a model.

**How it showed.** A new bug needed a restart and 30 nodes, and failed the check of a listed one in other words. Each of its six runs was called known.

**Cause.** The second shrinking, which keeps the words, was thrown away if its budget was spent. A failure that stays large nearly always spends it. It was also skipped if the run and the result had the same kinds of fault, although the run's own failure might need none of them.

**Fix.** The second shrinking happens whenever the words have changed and either schedule has a fault that an id can name. The first result stays only if both are seen to need the same. See [the decision](../deciding-what-a-failure-needs.md).

**Test.** `known::budget::a_second_bug_is_excused_only_if_it_needs_what_the_listed_one_does`.

**Cost.** Such a failure keeps its larger schedule, and a few more failures take a second budget.
