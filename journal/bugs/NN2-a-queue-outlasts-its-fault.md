# NN2. With TCP, a drawn narrow link leaves a queue of up to 17 s

Status: fixed

**Found by** a tester, a model. Class: wrong failure. It was in no release.

**How it showed.** A datagram sent 2.1 s after `calm` is late in 5 of 300 seeds, behind one TCP transfer. A flood of UDP passes all.

**Cause.** `Bottleneck::admit` looks only at the bytes ahead, and takes a segment of up to 45 frames whole. So a queue of 6,500 bytes can hold ten times that.

**Fix.** A queue takes a packet only if its last frame finds room, and TCP [crosses a narrow link in frames](../narrow-links.md#tcp-in-frames).

**Test.** `a_drawn_queue_drains_within_the_longest_fault_under_tcp` and `a_long_datagram_needs_room_for_all_its_fragments`.
