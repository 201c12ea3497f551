# AN7. A node may ignore a whole split reply, if its request was answered twice

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node that never completes a reply after a part has come again under a new nonce passed 16 of 16 scripted runs, and 500 stock runs.

**Cause.** A part of another answer can make a correct node start again, so the rule judged a split reply only if it was its request's one answer. It knew a part
only by the time at which it left, so it also passed over all answers but one of an instant, as after a pause.

**Fix.** `checks/coming_answers.rs` follows each answer's parts by their bytes. An answer is set back only when a part of one with other records or keys has
really arrived. That costs two digests for each datagram of a reply.

A reply that meets an open challenge stays excused, and the manual now says so. The `discv5` crate drops its session when it challenges, and nothing shows
whether a node has.

**Test.** These failed without the fix: `a_whole_answer_to_a_retry_completes_its_request`, `only_a_part_of_an_unlike_answer_lets_a_node_start_again` and
`two_answers_of_one_instant_are_each_judged`.
