# BD5. If a tapped peer paces its parts, a correct node is said to have taken another request's reply

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). The tap emits `Answered` at "the last part of a NODES reply" (`docs/internals/stock-checks.md`).

**How it showed.** The tapped reference node, sending parts 1 ms apart, fails `reply-matches-request` in 7 of 7 stock runs of 14 nodes. In the shrunk run part 2 of 2 arrives before part 1, and the request completes with just the records of its answer. Release 0.4.0 fails too.

**Control.** With all parts sent at once, the same seeds pass.

**Cause.** `judge` in `checks/reply_matches_request.rs` fails a request if its first answer is later than the sending of the datagram that ended it. A tap dates an answer by its last part, so any earlier part that arrives last looks like a stray.

**Fix.** Once a tapped peer has been seen to pace its parts, its answer need only come before the end of the request.

**Test.** `a_tapped_peer_may_send_its_parts_one_by_one`.

Class: wrong failure. It takes paced parts, a tap, and reordering.
