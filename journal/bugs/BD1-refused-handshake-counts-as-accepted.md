# BD1. A correct node that reports no handshakes is blamed for not answering a handshake that it rightly refused

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). `HandshakeAccepted` is an optional event.

**How it showed.** The reference node, with only `HandshakeAccepted` left out and that check given up, fails 45 of 100 stock runs: "the request in a handshake was ignored". The project's own test `no_handshake_events`, of `.ci/variants`, fails at seed 0. It is a regression from the fix of AN1: release 0.4.0 passes 100 of 100.

**Control.** With that event, the same seeds pass.

**Cause.** `DeliveryHandled::delivered` in `checks/delivery_handled.rs` asks `is_surely_open` and `answered_by` apart, and each can be true of a different challenge. So a copy of an old handshake, which answers a spent or closed challenge, counts as valid while a newer challenge is open. The node's next answer, under the session that it had all along, then "shows" that it accepted the copy.

**Fix.** The challenge that the handshake answers must itself be surely open.

**Test.** `a_copy_of_an_old_handshake_is_not_made_valid_by_a_newer_challenge`, and `no_handshake_events`.

Class: wrong failure. It takes a late or repeated handshake while a newer challenge is open, which the default faults give.
