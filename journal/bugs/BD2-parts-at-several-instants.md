# BD2. If the parts of a reply leave at several instants, a correct asker is blamed for its partial reply

Status: fixed

**Found by** a tester of the fixes to the discovery kit, a model.

**Promise.** "A correct node passes whichever nodes, requests and faults the shrinker removes" (`docs/discovery.md`). "If it was answered twice, either answer will do" (`docs/internals/stock-checks.md`).

**How it showed.** The reference node, sending the parts of a reply 1 ms apart, fails 10 of 17 stock runs of 14 nodes: "a partial reply lacks records that arrived". The unchanged node fails so too, in 5 of 400 scripted runs with drops, copies and delays, if it is paused for 100 ms between two parts, as `docs/scenarios.md` describes. It is a regression from the fixes of AN7 and TH4: on release 0.4.0 the first passes 100 of 100 runs of the default size, and the second never fails this check.

**Control.** With all parts sent at once, the same seeds pass.

**Cause.** `ComingAnswers::empty_outbox` in `checks/coming_answers.rs` follows an answer of which only the first part has left. Its later parts are unknown, but `interrupt_by_unknown` passes over them, since every answer counts as followed. `lacks_records` in `partial_replies.rs` then takes no answer to have begun but one whose first part came, and demands that part, though the node has lawfully started again with another answer.

**Fix.** An answer counts as known only if all its parts left at one instant. So the records of a partial reply are not placed if a peer paces its parts. Such a reply still may not be empty, or count as none.

**Test.** `an_answer_whose_parts_left_one_by_one_may_be_the_one_that_is_kept`.

Class: wrong failure. It takes paced parts or a pause between them, a lost part, and a second answer.
