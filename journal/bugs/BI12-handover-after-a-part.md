# BI12. A search passes a hole-punching bug that half of all seeds have, if a home's mapping is made just after the searched part

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong pass.

**Promise.** search.md: "A datagram, a fault and the span of a command that began in the part are varied to their ends". WC7's entry: a search names a gap "if the latencies differ". P78, P422.

**How it showed.** In a part of 1 ms, Ada sends to an unmapped port of a home, and Cy gets a `command_within` of 2 to 8 ms, whose send takes that port. Their link takes 30 to 200 ms, and the check forbids an arrival after 100 ms.
20 of 20 searches pass. `guided`, with no fault allowed, fails 11 of 20 seeds.

**Control.** With a part of 500 ms, 20 of 20 are `inconclusive`.

**Cause,** by reading. `record_handovers` (`world/search/sends.rs`) notes the gap only `if recorder.is_searching`, at the time of the handover. The search still varies the datagram within its former link's 10 to 60 ms. BI6 is the same mistake in another place.

**Fix.** That of [BI6](BI6-closed-port-after-a-part.md).

**Test.** `homes::a_move_to_other_latencies_is_a_gap_even_after_the_part` in `crates/seedbed/tests/exhaustive`, which was written after the fix and not run without it. The tester's case is right now.
