# PL2. After a stall, the `discv5` crate's true answer fails `answer-true`

Status: open

**Found by** `the_table_is_reported_truly_under_preemption`, once short timers had changed its runs. Before those it failed too, at seed 52. Class: wrong failure.

**Cause,** by reading the log and the crate. A stalled node catches up in one instant. It stores a peer's newer record, answers with it, and goes back to the older one, which is the crate's `old_record_overwrites_new`.
The adapter's thread looks at the table only afterwards, and sees no change.

**Fix.** Just after a stall, an answer may hold a newer record than the one that was reported. An older one, one that nobody has published, or a peer that is not in the table, still fails.
So does the same answer in a batch after a pause, where the adapter's thread is not held back. The excuse at first covered a batch and any number too.

**What is left.** That moment is not judged. The adapter could instead look from within the crate's log line, on the worker's thread. That was not built, since another such line is written under the table's lock.

**Test.** `only_after_a_stall_may_an_answer_hold_a_newer_record_than_was_reported`, which also has the batch and the unpublished number. The example's test, with its seeds unchanged, failed without the fix.

No case: what is left is the excuse itself, which that test shows.

**Left to try.** Look at the table from the crate's log line.
