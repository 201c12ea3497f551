# UA2. A bug that a search had found passed for fixed after a timer changed

Status: fixed

**Found by** a tester of searches and adapted replays.

**How it showed.** A batch went from 10 ms to 25 ms. The search still found the bug, but `--adapt` passed and the kept regression was green.

**Cause.** A search's faults are never moved, since its test may allow nothing else. Only the first 100,000 events of the search were repeated, and those are orders without a fault. Its end was taken for a pass. A user's strategy had the same gap.

**Fix.** The whole search is made again. If it is cut short and the schedule has a fault with a time, a pass is stale. Moving the steps within the part was the other way, but it would not vary the order of datagrams.

For a user's strategy, the failure's own build measures how many new schedules have it, and a fix must pass three times as many. One that is too rare for that is in [TR2](TR2-rare-luck-passes.md).

**Cost.** Each kept regression of a search takes as long as that search on one core. One of a user's strategy can take 45,000,000 events.

**Test.** `searched::a_race_that_an_edit_has_moved_is_found_by_the_whole_search` and `searched::a_race_that_an_edit_has_moved_gets_as_many_schedules_of_a_users_strategy_as_it_needs`. Both fail with the command of db79ef47.
