# YA1. A map that is sorted as it is written was taken for one that skips a field

Status: fixed

**Found by** a tester of the audits.

**How it showed.** An event or a published value held a `HashMap` of enums, with a `serialize_with` that sorts it. It skipped nothing, and reading it failed 4 of 6 runs. 0.3.0 passed them all.

**Cause.** The items that `Debug` shows were paired by position with those that serde writes. Each map has its own order, so the original and the copy had different misfits.

**Fix.** A copy whose `Debug` has the original's lines, in any order, is intact. A `Debug` that shows a capacity, or a few items of a set, is still refused. Nothing tells that from a skipped field, so it has an upgrade step.

**Test.** `a_collection_may_be_written_in_another_order_than_it_is_shown`.
