# DH2. The ready adapter did not survive a roam

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** After a roam every request of the crate failed "with nothing sent", in 16 of 16 seeds.

**Cause.** The adapter replaced the client's wildcard address with the node's own.

**Fix.** It keeps a wildcard, for each family, and replaces only the port.

**Test.** `a_socket_on_the_wildcard_address_survives_a_roam` fails without the fix.

**What it uncovered.** One of 148 fresh runs of the repaired crate then failed `record-true` (seed 840010, 15 nodes, `faults=all,slow_processor,narrow_link,roam,suspend`). Its log shows that a node took its new address from votes and withdrew it five minutes later, since nobody had dialled it. The kit allowed that only for an address that was not the machine's own. It now does after a roam too: `an_address_that_votes_can_have_given_after_a_roam_may_be_withdrawn`. That seed was not run again.

**Cost.** The log of a run with a roam changes.
