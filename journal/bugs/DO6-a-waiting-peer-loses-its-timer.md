# DO6. In the repaired crate, a waiting peer lost its timer

Status: fixed

**Found by** the same sweep as DO1, which a model read. Class: an incomplete repair of the `discv5` crate.

**How it showed.** 50 of 4,000 runs failed `upkeep-runs`, such as seed 917000119 with 53 nodes.

**Cause.** The repair wakes the service by an entry in `peers_to_ping`. A second session removed that entry, and so did a failed request.

**Fix.** Both keep it while the peer waits: `second_session_ends_wait` and `failed_request_ends_wait`.

**Test.** That seed failed before, and passes. The repaired crate is too slow to compile for a quick test, so only `suites/sigp-repaired.toml` guards it.
