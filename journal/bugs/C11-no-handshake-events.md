# C11. A node without `HandshakeAccepted` failed `answer-true`

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** It gave out a peer that had just shaken hands, and was blamed in 14 of 16 runs.

**Cause.** Only that optional event cleared a peer's failures.

**Fix.** For a node that does not report handshakes, one that is delivered clears the lower count. Nothing changes for other nodes.

**Test.** `a_handshake_may_clear_a_peers_failures_even_if_it_is_not_reported`. The tester's case fails on 4d099a0; this test was not run
against that code.
