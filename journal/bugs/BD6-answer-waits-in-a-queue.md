# BD6. A tapped node whose replies wait 5 ms to be sent fails `answer-true`, if its table changes meanwhile

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). `command_deadline` is the longest that a node takes "to act on a datagram that has arrived", and is 1 s here.

**How it showed.** The tapped reference node, with a 5 ms queue for its replies, fails 11 of 11 stock runs of 14 nodes: "an answer holds a record that is not in the table". The table held that record when the request arrived. Release 0.4.0 fails too.

**Control.** The same seeds pass with the tap and no queue, and with the queue and no tap.

**Cause.** `AnswerTrue::judge` in `checks/answer_true.rs` compares the answer with the table at the instant of `Answered`, which a tap emits on sending. It allows for a change since the request only during a stall.

**Fix.** If a tapped node does not answer as a datagram of the asker's arrives, it may have used its table and record as they were at any time since the request began. A peer may also have died meanwhile, so `answer-true/dead-peers` does not judge such an answer.

**Test.** `the_table_may_change_while_a_tapped_nodes_answer_waits_to_be_sent`.

Class: wrong failure. It takes a tapped node that sends later than it chooses its records.
