# U2. A new failure disappeared under a known one

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** Two bugs that one restart sets off, or any failure after a known panic, gave a green night once the first was listed. With eight
failing windows, seven of them known, 58 of 100 runs counted as known.

**Cause.** A verdict listed at most four failures, and none that was taken for the damage of an earlier one. A list of known failures took that for
the whole truth.

**Fix.** Every distinct failure is replayed and listed. One that was not shrunk free of earlier ones is a follower, with an artifact and two ids. [The
design](../followers-and-extent.md) has the reasons. It costs two executions of the run, up to the failure, for each later failure. Teams must extend
their lists once.

**Test.** `a_verdict_lists_every_failure_and_each_replays`, and `a_failure_that_never_comes_without_an_earlier_one_is_reported_as_a_follower`, whose
earlier form asserted the omission. The tester's case was wrong before and is right now.
