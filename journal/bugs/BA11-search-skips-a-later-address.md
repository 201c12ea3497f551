# BA11. A complete search does not vary a datagram whose address is given out while it travels

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** search.md: a search tries "Every order of datagrams, timers, syncs, boots … that the links allow. A datagram takes from the least to the greatest latency".
order.md: "A datagram belongs to the node that has, had or will have its address. … If that node starts later, the datagram meets the same gates, patterns, faults and link as any other".

**How it showed.** `search-skips-a-later-address.sh`. Ada greets a bootnode's fixed address. The scenario calls `set_address` and `start` for it 30 ms later. The bootnode fails if it is greeted in its first 100 ms, which any latency over 30 ms brings about.
20 of 20 searches are complete and pass. `guided`, with no fault allowed, fails 13 of 20 runs.

**Control.** If `set_address` comes before the send, 20 of 20 searches fail.

**Cause.** At the send the flight has no receiver, so `decide_fate` in `seedbed-sim/src/world/sending/mod.rs` transmits it without `record_send`.
`describe_arrival` in `world/search/sends.rs` then takes its time for fixed, and notes a gap only if it has a receiver. By reading, no strategy can drop, copy or delay such a datagram either.

Class: wrong pass. Trigger: rare. A node with `set_address` starts while a datagram is on its way to it.

**Fix.** A search is not complete if an address to which a searched datagram left in vain comes to lead to a node. It says so, and calling `set_address` or `set_place` before the send makes it complete.
Varying such a datagram was not possible: a decision names its receiver, and at the send nothing tells it from one that goes nowhere. The manual now says that.

**Test.** `a_datagram_whose_address_is_given_out_while_it_could_travel_is_a_gap`.
