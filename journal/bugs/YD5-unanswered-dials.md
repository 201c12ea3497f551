# YD5. An unanswered dial was forgotten too soon, or stayed with its address's former owner

Status: fixed

**Found by** dialling into a partition before the peer listened, and dialling a machine without power whose address then passed to a listener. Both runs passed, though Linux repeats a SYN for 131 s.

A dial is now followed by its address, and for that long if a partition lies in its way.

**Test.** `examples/canaries/tests/scenarios/unheard.rs`.
