# DO5. An acceptance was paired with the wrong handshake

Status: fixed

**Found by** a sweep of 4,000 runs of the `discv5` crate among 50 to 500 nodes, which a model read. Class: wrong failure.

**How it showed.** Seed 917003394 of the repaired crate, with 226 nodes, failed `delivery-handled`.

**Cause.** A tap shows an acceptance when the keys are first used. The kit took it to be of the last handshake, which was a refused copy.

**Fix.** The tap names the handshake whose keys they are. One whose request has been answered asks nothing more, even as a copy. See [the decision](../what-a-node-has-taken.md).

**Test.** `a_late_acceptance_binds_only_the_handshake_that_it_names` fails without the fix. The seed passes.
