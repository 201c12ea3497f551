# NP5. Three small faults of the small kit

Status: fixed

**Found by** a tester, a model. Class: wrong pass, and wrong failure. It was in no release.

**How it shows.** With `churn=0` or `shape=fixed`, a check that had no occasion is green, and only listed as never exercised. A lookup may return wrong addresses beside the right one. A list with a live node's IPv6 address fails `dead-node-dropped`.

**Cause.** A check is demanded only in runs that have room for it. `must_hold` tests only membership. `Truth::boot` records only a node's first address.

**Fix.** Every run demands every check, and a crowd draws the shape `long` too. `answer-true` refuses an address that the target has never had. A node has its addresses of both families.

**Tests.** `a_check_is_demanded_even_if_the_parameters_leave_it_no_occasion`, `a_crowd_has_long_runs_too`, `a_lookup_may_not_add_the_addresses_of_other_nodes`, `harmless_quirks_pass`.
