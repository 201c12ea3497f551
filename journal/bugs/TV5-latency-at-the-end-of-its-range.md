# TV5. Every search gave a datagram the latency at the end of its range

Status: fixed

**Found by** a tester of [other times](../other-times.md), with which it was new.

**How it showed.** With `latency: 10ms..50ms`, a check that a datagram takes less than 50 ms failed in a search, and under no sampling.

**Cause.** The solver allows the end of the range, so that no order is lost, and the latest draw took it.

**Fix.** A draw stays 1 ns below it, unless its order needs the end.

**Test.** `other_times::the_latest_draw_stays_below_the_end_of_a_links_latencies` in `crates/seedbed/tests/exhaustive`. It was not seen to fail.

The same tester found three tests that other times had made weaker, since a draw could stand in for an order or went uncounted. They now switch those off, or count them.
