# BD3. A node whose answer to the request in a handshake is always useless passes the stock scenario

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A request or opener that arrives is answered or challenged, and so is the request in a handshake that the node accepts. A prompt answer to a retry or a copy does not count" (`docs/internals/stock-checks.md`).

**How it showed.** One copy of the reference node answers the request in each handshake under a wrong id, and truthfully reports that id in `Answered`. It passed 399 of 399 runs. Another sends only the first part of such an answer, labelled as one of several, and passed 132 of 132. As in AN1, those requests succeed only on their retry, 500 ms later. Two like nodes are not in the script: one sends only the first part of its first answer to every request (423 of 423), and one answers a handshake under the former session's keys (429 of 429).

**Control.** A node that sends nothing for that request fails at seed 0.

**Cause.** `DeliveryHandled::sent` in `checks/delivery_handled.rs` takes the debt as paid by any datagram to that peer that is labelled as a reply with `part <= 1`. It does not compare the id in `Answered` with the request, and nothing demands the other parts that the label announces.

**Fix.** The debt is paid by an answer that the asker can use, and not by a datagram that looks like one.

- It must have the request's id. The label says which request a datagram carries. The manual never asked that labels number requests as events do, so a
  node's numbers are used only once an answer has shown that they agree. A node that gives none is held to no id, as with any event that it leaves out.
- Its last part pays, and not its first. Each part has `command_deadline` from the one before, so a node may still pace them.
- The answer to a handshake may not have a key of an earlier session, if the asker then challenges it. The key alone would blame a protocol that keeps its keys.

It costs a search of the asker's open requests for each request that arrives, and an entry in a map for each session.

**Test.** `only_an_answer_with_the_requests_own_id_counts`, `only_an_answer_of_which_every_part_leaves_counts` and
`the_answer_to_a_handshake_may_not_be_under_keys_that_it_replaced` failed without the fix. The tester's script was run again, and both its nodes are caught.
The two nodes that are not in it were tried only as those tests.

**What is left:** BN4 and FR2.
