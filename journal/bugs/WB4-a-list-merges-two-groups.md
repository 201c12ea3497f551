# WB4. Listing two ids moved one group's runs into the other

Status: fixed

**How it showed.** A check failed both with and without a duplicate, and both ids were listed. The report said to remove one of them, and `compare` gave 106 for one build with and without the list.

**Cause.** A failure was only counted if every id that it might get was listed, and it then had the id that needs no fault.

**Fix.** A failure of a scenario's own check is shrunk if its run has a fault that could be part of its id.

**Test.** `edits::a_list_moves_no_failure_to_the_group_that_needs_no_fault`.
