# FR2. A node without request numbers is held to no id in its answer to a handshake's request

Status: fixed

**Found by** a reader of the fixes and their entries, a model. It was what was left of BD3.

**How it showed.** A copy of the reference node with no number in its labels, which answers each handshake's request under a wrong id, passed 48 of 48 runs.

**Cause.** Only a label told the kit which request a datagram carries.

**Fix.** The events tell it too, for the first sending of a request that is the only one open to its peer, and for the handshake that answers the challenge to that very datagram.
That is how every session begins, so the node now fails at seed 0, even if it reports only its commanded requests.

Comparing the id with all the asker's open requests was rejected: a node need not report its own pings and fetches. For the same reason such a handshake may still be answered by
the peer's own record, or by a pong while the asker has reported no ping of its own. A retry with no number is held to no id. It costs a digest for each request of such a node.

**Test.** `a_request_that_no_label_numbers_needs_an_answer_with_its_id` failed without the fix. `a_node_may_send_a_request_that_it_does_not_report_ahead_of_one_that_it_does` has the lawful
neighbours. `.ci/variants` has the broken node and the correct one.
