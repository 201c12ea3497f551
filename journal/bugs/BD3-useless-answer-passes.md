# BD3. A node whose answer to the request in a handshake is always useless passes the stock scenario

Status: open

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A request or opener that arrives is answered or challenged, and so is the request in a handshake that the node accepts. A prompt answer to a retry or a copy does not count" (`docs/internals/stock-checks.md`).

**How it showed.** One copy of the reference node answers the request in each handshake under a wrong id, and truthfully reports that id in `Answered`. It passed 399 of 399 runs. Another sends only the first part of such an answer, labelled as one of several, and passed 132 of 132. As in AN1, those requests succeed only on their retry, 500 ms later. Two like nodes are not in the script: one sends only the first part of its first answer to every request (423 of 423), and one answers a handshake under the former session's keys (429 of 429).

**Control.** A node that sends nothing for that request fails at seed 0.

**Cause.** `DeliveryHandled::sent` in `checks/delivery_handled.rs` takes the debt as paid by any datagram to that peer that is labelled as a reply with `part <= 1`. It does not compare the id in `Answered` with the request, and nothing demands the other parts that the label announces.

**Test.** Expected to fail: `tests/open-bugs/BD3/run`.

Class: wrong pass. It takes no fault.
