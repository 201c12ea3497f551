# X13. After `map_address`, the adapter's record gave only `ip6`

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** `record-true` failed, and the example's adapter panicked.

**Cause.** Neither unmapped the address.

**Fix.** Both do.

**Test.** `a_node_with_a_mapped_address_is_reached_by_its_record`. The tester's case fails on 4d099a0; this test was not run against that
code.
