# AA39. A node can tell that it is overheard

Status: limit

**Found by** a reader of the journal and the manual, a model.

**How it showed.** Under `read_request_ids`, `LevelFilter::current` gives a level that the node did not set. Two other faults had this id: a page that began late drew no earlier impairment, and the estimate of time left was 20 s for 270.

**Cause.** `tracing` shows a subscriber no event above that level. The page carried over only some kinds of fault, and the estimate took a suite's small first runs for a sample of the rest.

**Fix.** The page carries impairments over, and there is no estimate for runs of several kinds. The level has no fix: `tracing`'s macros ask `LevelFilter::current` itself whether to make an event, so it cannot say one thing to them and another to the node.

**Test.** The browser test "a late page has the impairments that are in force, and no other", which failed without the fix, and `time_left_is_estimated_only_from_runs_of_the_same_kind`.

**Case.** `tests/open-bugs/scenarios/overheard.sh`.
