# BD6. A tapped node whose replies wait 5 ms to be sent fails `answer-true`, if its table changes meanwhile

Status: open

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). `command_deadline` is the longest that a node takes "to act on a datagram that has arrived", and is 1 s here.

**How it showed.** The tapped reference node, with a 5 ms queue for its replies, fails 11 of 11 stock runs of 14 nodes: "an answer holds a record that is not in the table". The table held that record when the request arrived. Release 0.4.0 fails too.

**Control.** The same seeds pass with the tap and no queue, and with the queue and no tap.

**Cause.** `AnswerTrue::judge` in `checks/answer_true.rs` compares the answer with the table at the instant of `Answered`, which a tap emits on sending. It allows for a change since the request only during a stall.

**Test.** Expected to fail: `tests/open-bugs/BD6/run`.

Class: wrong failure. It takes a tapped node that sends later than it chooses its records.
