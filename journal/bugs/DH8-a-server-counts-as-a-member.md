# DH8. A directory's server counted as a member

Status: fixed

**Found by** a tester, a model. Class: wrong failure.

**How it showed.** With a rendezvous server beside the members, 16 of 16 seeds failed: "n1's answer lacks server".

**Cause.** The small kit took every node that boots for a member.

**Fix.** Only the nodes that it has declared are members. Another's faults still disturb the network, and its address may be listed.

**Test.** `a_node_that_the_kit_did_not_declare_need_not_be_listed` and `it_may_be_listed_and_its_traffic_is_not_counted` fail without the fix.
