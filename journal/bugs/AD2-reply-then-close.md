# AD2. A reset never cuts off a reply

Status: fixed

**Found by** a tester with public bug reports.

**How it showed.** A node wrote 60,000 bytes and closed while its peer's message was on its way. All of them arrived in 50 of 50 runs. On Linux the peer got 14,480 and a reset.

**Cause.** A connection sent its peer's whole window at once, so a reset found nothing unsent.

**Fix.** Connections between machines have Linux's slow start, in `streams/slow_start.rs`: ten frames at first, doubling with each round trip, and falling back after a rest.
An acknowledgement has no flight in this model, so the window waits half a round trip for it. Otherwise it would grow twice as fast as on Linux, and a peer
that reacts to the first bytes could cut off nothing.

A long write now takes several segments and round trips, so runs that make one have other logs. `a_writer_blocks_while_both_buffers_are_full` expected
200,000 bytes to be taken after one flight, and now expects the five that a slow start needs.

**Test.** `a_reset_cuts_off_what_a_slow_start_has_yet_to_send` and `a_start_doubles_with_each_round_trip_and_is_slow_again_after_a_rest`. Both failed without the fix.
