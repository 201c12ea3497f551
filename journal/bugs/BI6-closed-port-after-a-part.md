# BI6. A search is "complete" and passes a race with a closed port's refusal, if the datagram arrives after the searched part has ended

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong pass.

**Promise.** search.md: a search is not complete if "A connected socket sends to a closed port, since the news of that takes a latency too". A datagram that began in the part is varied to its end, and "Whatever they cause moves with them". P78, P422.

**How it showed.** Inside a part of 5 ms, Ada sends from a connected socket to a closed port. She waits 110 ms for the refusal, which can take 120 ms.
20 of 20 searches say "The search is complete after 2 attempts", and pass. `guided`, with no fault allowed, fails 7 of 300 seeds. This is a missing order, and not TG1's narrow window.

**Control.** With a part of 500 ms, 20 of 20 are `inconclusive`, as promised.

**Cause,** by reading. `Recorder::note_closed_port` (`world/search/sends.rs`) notes the gap only `if self.is_searching`. It runs when the datagram arrives, and not when it is sent. `record_handovers` has the same test.

**Fix.** The recorder keeps the datagrams whose latencies it varies, and notes both gaps for those whenever they arrive.

**Test.** The case `closed port after a part` of `what_a_search_cannot_vary_is_a_gap` in `crates/seedbed/tests/exhaustive`, which failed before the fix. The tester's case is right now.
