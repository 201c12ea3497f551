# UE3. A search whose part began after 146 years panicked

Status: fixed

**Found by** a tester of the fix of [UA4](UA4-partition-ends-a-search.md), with which it was new.

**How it showed.** After `run_for` of 200 years, a partition and a searched race, the runner panicked with "overflow when subtracting durations".

**Cause.** The search noted its gap and went on planning. It then took the true time of a send from an arrival that the solver had cut down to 146 years.

**Fix.** It is cut short at the first such attempt. The same subtraction for a command's moment saturates; no test reaches that.

**Test.** The case `far part` of `endless::a_search_of_centuries_is_not_complete` in `crates/seedbed/tests/exhaustive`, which fails without the fix.
