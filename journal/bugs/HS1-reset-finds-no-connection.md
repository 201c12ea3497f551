# HS1. `reset_connections` does nothing, in silence, if there is no connection

Status: fixed

**Found by** two testers, both models, as a lead. Class: wrong pass.

**How it showed.** A scenario that resets before its nodes have connected, or names the wrong pair, tests no reset and passes.

**Cause.** Nothing looked at whether the call had found a connection.

**Fix.** Each line that calls it must find a connection in at least one run, or it is unmet. Failing the run itself was rejected: a fault can end the connection first, and a loop may reset every pair.

**Test.** `properties::so_is_a_reset_that_finds_no_connection`, which was not run without the fix. The canaries' tests of resets meet the demand.
