# K22. Two bugs that look alike share a group

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A listed bug hides another that fails the same check in the same way. One of ten planted bugs stayed green.

**Cause.** An id is computed from a run's own log and shrunk schedule.

**Fix.** None is possible in general. A node that reports 2 + 3 as 6 was given two different bugs, a multiplication and a count too many. The two runs
have the same log hash and the same empty schedule, so no function of a run can give them different ids. Only the code differs, and an id that
followed the code would change with every harmless edit, which turns each listed bug red.

Five finer ids were [tried on 14 defects](../finer-and-coarser-ids.md). Today's hid another defect in 4 nights of 145. Each that hid fewer turned at least 8 of 11 nights of the listed defect red.

What could be mended has been: failures that differ in their assertion or their wait have ids of their own, and every distinct failure of a run is
listed. One gap lies between. A run looks only at the first instance of each signature, so a later instance that needs another fault gets its id only
in runs where it comes first. Shrinking every instance would cost a run's length for each of thousands. One panic or wait in a helper that is called twice looks alike too.
A window used to have one cause, so one that forbade `SlowLookup | LostItsKey` hid the second behind the first, alone or later in the same run. Its cause now names the event's variants, as serde gives them,
or the side of an `or`, or the datagram's kind. Such windows have new ids. The words of a message were not used, since they hold values, and would give one bug ids without end.
Evidence that seedbed does hold [is no longer passed over](../known-needs-evidence.md): a group that grows, a night that was in doubt, and a scenario that no run finished.
`compare` has both builds, and remains the only way to see a new bug inside an old group. Since [TF6](TF6-compare-passes-a-replaced-bug.md) that holds even if the old bug was fixed on the same day.

The manual therefore promises only that [an entry lists a symptom](../an-id-names-a-symptom.md).

**Test.** None can pass for the two bugs above. `going_on::a_window_tells_apart_each_sort_of_violation_that_it_forbids`, `known::evidence` and the tests of `comparison.rs` cover the rest.

**Left to try.** Store an entry's wordings without their numbers, and give no answer for a new one.
