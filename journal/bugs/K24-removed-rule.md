# K24. `table-kept/replaces` was removed for a failure that nobody had explained

Status: not a bug

**Found by** a reading of the project's own journal and history.

**How it showed.** On the `discv5` crate, a bucket with a failed peer sometimes lost nobody within 75 s of a newcomer's handshake, at least
16 times in 337.

**Cause.** The rule's model was wrong. It took any failed request to mark a peer as dead. The crate returns the error of a direct request to
its caller before it reaches the line that marks the peer as disconnected (`rpc_failure` in `service.rs`), and most of the stock scenario's
requests are direct. Such a bucket is full of connected peers, so the newcomer is turned away. The source shows one more way: a bucket has
one pending place, and a second newcomer is dropped. The 16 old runs were not replayed.

**Fix.** The specification leaves liveness to the implementation, so this is no defect, and the rule stays out. `docs/findings.md` says what
the crate does.

**Test.** `a_peer_that_failed_only_a_direct_request_keeps_its_place`, and `a_peer_that_failed_a_lookup_gives_way_to_a_newcomer`, which now
guards the replacement.
