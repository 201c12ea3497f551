# YD2. A TCP dial to a NAT was judged by whether one guessed node listened

Status: fixed

**Found by** comparing with two Linux NATs. Two nodes that punched a hole passed, unless both listened and one was its home's first member. A lone dial to a NAT with a listener behind it was inconclusive, where Linux times out.

The receiver came from the mappings of UDP. A dial now gets through a NAT exactly if a node behind it has dialled the other way from that port, or anywhere through a full cone. Every kind of NAT is taken to keep TCP's port, and such a hole never expires.

**Test.** `examples/canaries/tests/scenarios/unheard.rs`.
