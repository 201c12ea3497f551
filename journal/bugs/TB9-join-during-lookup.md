# TB9. `lookup-finds-closest` failed a lookup that returned a node which had just joined

Status: fixed

**Found by** a tester of the clients.

**How it showed.** With `joining=60s` and no fault, the correct node failed.

**Cause.** In the calm tail, a returned node counted only if it had been live when the lookup began.

**Fix.** It counts if it is live when the lookup ends.

**Test.** `a_node_that_joins_during_a_lookup_may_earn_its_place`. The tester's case fails on 4d099a0; this test was not run against that
code.
