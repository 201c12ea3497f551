# SX2. A misdelivered part of another answer fails `delivery-handled`

Status: fixed

**Found by** [a whole night](../the-night-of-0.6.0.md), at `network` seed 94019314 with 63 nodes. Class: wrong failure.

**How it showed.** A spoofed handshake made a peer answer a request a second time, to a third address. One part of that answer was misdelivered to the asker, between the two parts of the first.
The asker could read it and began again, as it may for a part under other keys. The check said that a whole reply had been ignored.

**Cause.** Checks see no forged datagram. But a forged copy of a genuine part can be readable, so the check missed that the first answer had been interrupted.

**Fix.** The check is told when any forged part arrives, and stops following the peer's answers to each request that has several. With only one answer there is nothing to begin again for, so that is still judged.

**Test.** `a_forged_part_lets_a_node_start_again_only_if_there_is_another_answer`, which was not run without the fix. The shrunk schedule fails without it, and not with it.
