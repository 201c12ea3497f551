# BA10. A complete search never lets a datagram that is spared `delay` overtake a delayed one

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** search.md: a search tries "Every order of datagrams … that the links allow", with "Every placing of at most one of the allowed faults". order.md: "Sparing `delay` lets it overtake" earlier datagrams that were delayed.

**How it showed.** `search-misses-a-spared-datagram.sh`. The scenario allows `delay`, and spares `Goodbye` that fault. Ada sends `Data`, and `Goodbye` 100 ms later. Bob fails if `Data` comes last.
That takes one delay of any length from 160 ms to 2 s, so it is no narrow window. 20 of 20 searches are complete and pass, after two orders. `guided` fails 28 of 100 runs, and `dense` 131 of 200.
Gaps of 55 ms and 1 s pass too. With 1 or 30 ms the search finds it.

**Control.** With `reorder` allowed too, the search fails.

**Cause.** `Recorder::note_send` in `seedbed-sim/src/world/search/sends.rs` puts every datagram that keeps order `behind` the previous one on its link. It lacks the exception of `Network::take_place` for one that is spared delays.
So the order is ruled out, and the attempts at other times keep that constraint too.

Class: wrong pass. Trigger: plain use of `spare(…, Faults::DELAY)` in a search that allows `delay` and not `reorder`.

**Fix.** The recorder gives a datagram the place that the network does: while a delay holds its link up, one that is spared delays follows only its like, and the next ordinary one follows both kinds.
Whether the link is held up depends on an arrival at another node, so such a send is ordered with every other event.

**Test.** `a_datagram_that_is_spared_delays_overtakes_what_a_delay_holds_up`.
