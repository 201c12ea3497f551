# TU4. An audit of a failed search did not look behind its known failure

Status: fixed

**Found by** a tester of the fixes to the fleet, in TT2's.

**How it showed.** A search had a known panic everywhere, and a new one behind it on one machine. Whenever that machine was the auditor, the
sweep was green.

**Cause.** Such an audit replayed one schedule as far as its failure, and searches were left out of going on to the end.

**Fix.** It makes the whole search again, and compares the failures. Letting the replayed schedule go on would be cheaper, but what follows
its end need not be an attempt of the search, so a sound search could have been called diverged. An audit of a failed search now costs as
much as the search.

**Test.** `a_search_and_its_audit_give_each_distinct_failure`.
