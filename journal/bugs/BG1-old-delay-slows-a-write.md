# BG1. One delayed or held segment slows a later long write by seconds, even a minute after `calm`

Status: fixed

**Found by** a tester of the recent changes to the network, the disk and executables, a model.

**Promise.** network.md: the slow start "doubles with each round trip in which it is used", and a segment's "arrival acknowledges it at once". faults.md: a strategy's delay "lasts no longer than the *longest fault*, which is 2 s",
so "after `calm`, let that time pass before a check".

**How it showed.** `old-delay-slows-a-write.sh`. Bob dials Ada while `delay` is allowed. The scenario calls `calm` and lets 60 s pass. Bob then writes 60,000 bytes, which need three flights and two ways back of at most 60 ms each.
They have not arrived after 1 s in 15 of 300 runs. If a gate holds the `Syn` for 10 s instead, 300 of 300 fail. Straight after such a hold the write takes between 5 and 10 s.
The sender sits idle although all that it has sent has been delivered. Linux sends as soon as an acknowledgement is back, whatever it estimates.

**Control.** With no delay, 300 of 300 pass. Release 0.4.0 passes 300 of 300 in both cases.

**Cause.** The fix of AD2. `Connection::take_acknowledgement` in `seedbed-sim/src/streams/receiving.rs` takes half of the *smoothed* `round_trip` for an acknowledgement's way back.
That includes the time for which earlier segments were delayed or held. It starts as the first sample, and loses only an eighth with each later one.
`acknowledge` in `world/streams/arrivals.rs` has the right way back: "What has held a segment up does not hold up its acknowledgement too".

**Fix.** A receipt comes with its own way back, which is at most the latency of the link.

**Test.** `a_segment_that_was_held_does_not_slow_a_later_start`.

Class: wrong failure. Trigger: an ordinary fault. `delay` or a gate meets a connection, which later writes more than its window before a deadline.
