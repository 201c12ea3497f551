# C19. A node could not poll a record, whatever its profile said

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node with the default profile that asked a peer for its record every 30 s failed `upkeep-runs`.

**Cause.** The rule read no promise, though the specification does not ask for it.

**Fix.** It is the promise `Upkeep::fetches_only_newer`, which both examples make.

**Test.** `a_node_that_promises_nothing_may_poll_a_record`. `only_a_newer_record_is_fetched` now makes the promise. The tester's case fails
on 4d099a0; this test was not run against that code.
