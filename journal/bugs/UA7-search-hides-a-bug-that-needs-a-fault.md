# UA7. A search reported only the group that needs no fault

Status: fixed

**Found by** a tester of searches and adapted replays.

**How it showed.** One `check` failed from an order of two datagrams, and from another bug after a restart. With the first group listed, the complete search was green.

**Cause.** It is what [TI1](TI1-search-hides-a-group.md) had left. The first attempt with a restart failed from the order alone, and shrank into that group.

**Fix.** If an example shrinks until it needs no fault, up to 10,000 like attempts are executed without their faults. The first that then lacks the failure is reported too. If the plainest order fails as well, shrinking would lose that fault again, so the attempt is reported as it is.

**Cost.** Up to one more execution for each failing attempt. One bug can now have a second group, if a fault brings it about in an order that would pass otherwise.

**Test.** `searched::a_search_reports_a_failure_that_needs_a_restart_beside_a_like_one_that_does_not`. It fails with the command of db79ef47.
