# TX3. A declared departure was still dropped during a strategy's swap, and so was a declared redeployment

Status: fixed

**Found by** a tester of the fix of [TQ8](TQ8-departure-is-skipped.md).

**How it showed.** A node that was declared to leave was up again in 7 of 400 seeds with `swap_addresses`. A declared swap did nothing in 34 of 200 with `restart`.

**Cause.** A swap takes two nodes down, and only the first was noted as a strategy's. Redeployments had their own test of whether a node can restart.

**Fix.** Both nodes are noted, and restarts and redeployments share one test.

**Test.** `so_does_a_departure_during_a_strategys_swap_and_a_swap_during_its_restart` in `tests/sim/kept_promises.rs` of `seedbed-sim`. It demands that some seeds meet each outage, and was not run without the fix.
