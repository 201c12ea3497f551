# UC3: No new build could be submitted when every disk was slow

Status: fixed

**Found by** a tester of the fleet.

**How it showed.** With 600 ms or more added to every sync, `seedbed sweep` of a new build printed nothing and never returned. Other writes took up to 81 s.

**Cause.** openraft refuses a write unless a majority has answered in the last 600 ms, and a follower answers nothing during a sync. That refusal was taken for a lost leadership. The leader hung up, and the client sent the
same first chunks again.

**Fix.** Such a write was never appended, so it is proposed again at the majority's next answer, for as long as the coordinator leads. All that wait wake together and share a sync. A change of voters meets the same
refusal, and was already repeated at the next roll call.

**Test.** `a_cluster_whose_disks_are_all_slow_takes_a_new_build`, which fails without the fix. The tester's case is now right: 45 s at 1 s a sync, and 232 s at 4 s. At 4 s a coordinator now and then said that a write hung. In the one
such case that was read, an append had taken two syncs' time, and the leader went on in the same term. What it waited behind was not found.

The five fault schedules held after this fix and those of UC1, UC2, UC4, UC5 and UC7.
