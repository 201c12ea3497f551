# BD8. After a pause, an answer is paired with an earlier request's reply, and the asker is blamed for ignoring a reply that never came

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). The kit "does not follow an answer that is sent later than it is reported" (`docs/internals/stock-checks.md`).

**How it showed.** Bob reports each answer as he handles the request, and sends it 5 ms later. He is paused with one pong queued, and on resuming sends it and reads a second ping. No pong for that ever arrives. The unchanged Ada fails 16 of 16 runs: "ada's request 2 was not completed, though all of bob's reply had arrived". The stock scenario gave the same message in 1 of about 380 runs, at seed 144, which was not traced.

**Control.** Without the pause, 16 of 16 pass.

**Cause.** `ComingAnswers::empty_outbox` in `checks/coming_answers.rs` pairs the reports and the replies of one instant whenever their numbers are equal. It does not allow for earlier answers that have been reported and not yet sent.

**Fix.** Once a node has reported more answers to a peer than it sent, none to that peer is followed until a `command_deadline` of the node's unpaused time has passed with no new one.

**Test.** `an_answer_is_not_paired_with_a_reply_that_was_waiting_to_be_sent`.

Class: wrong failure. It takes a peer with a queue for its replies, a pause, and a lost reply.
