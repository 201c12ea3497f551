# T1. `compare` passed a new bug that was most of a known group

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A new bug failed the 200 runs of a suite's second table, and a known one the 20 of its first. `compare` said `MORE`, and exited 0.

**Cause.** A group's examples were its 20 lowest runs. With `sharing = false`, every example's parameters also seemed to differ from the plan's, and all were dropped.

**Fix.** The examples are the 20 runs whose numbers have the lowest hashes, which is a sample that does not depend on the order of verdicts. `sharing` no longer counts
as a difference, also in older files. A new bug must still be about a third of its group.

**Test.** `compare::the_examples_of_a_group_are_a_sample_of_all_its_runs`.
