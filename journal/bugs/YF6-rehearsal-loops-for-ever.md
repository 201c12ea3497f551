# YF6. A rehearsal could loop for ever

Status: fixed

**Found by** a tester of sharing.

**How it showed.** A shared function that reduces by a modulus which the node sets at boot ran into the wall limit. 0.3.0 passed.

**Cause.** In a [rehearsal](../rehearsing-shared-calls.md) the modulus is zero, and nothing bounded the call.

**Fix.** A timer abandons a rehearsal after ten times the processor time of the node's own call, plus 0.1 s. The function is then not shared, with a warning.

**Test.** `sharing::a_function_that_loops_for_ever_without_its_node_is_named_and_not_shared`, in the canaries.
