# DA1. A replaced process vouches for a retirement

Status: fixed

**Found by** a reader of the journal, and shown by a tester, both models, in 0.6.0.

**How it showed.** Of three, 3 was retired, and 2 hung and was replaced. After a green sweep, 1 started on an empty disk with its first file, and the old 2 woke. The two served without the sweep.

**Cause.** One running peer's word let a coordinator skip the third, and nothing told that peer that it had been replaced.

**Fix.** Retirement is deleted, since [no rule makes it safe](../replaced-processes.md#why-retirement-is-gone). A coordinator that an earlier release retired is taken back by the next leader.

**Cost.** While one of three is down, another that restarts waits until the first is back or replaced ([K40](K40-a-live-majority-waits.md)).

**Test.** `a_replaced_process_is_no_witness_for_an_empty_disk` and `one_that_an_earlier_release_retired_is_promoted`.
