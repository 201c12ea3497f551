# BI2. A node that is paused before `shutdown` sends its `Fin` during the pause, if it had written over 14,480 bytes

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** order.md: "The rest of its turn happens when it resumes". CHANGELOG: "A node that is paused or killed at an event has not yet listened, closed or read, as far as its TCP peers can tell" (AJ11).

**How it showed.** Ada writes 20,000 bytes, emits an event and calls `shutdown(Write)`. She is paused at the event. Bob reads the stream's end during the pause, in 10 of 10 seeds.
The reverse follows: a test that Bob times out a request which never ends is not carried out.

**Control.** With 14,000 bytes, 10 of 10 pass.

**Cause,** by reading. `Stack::shut` (`streams/calls.rs`) stages the reading half, but calls `Connection::finish` at once. If bytes are still unsent there is no `Fin` to stage, and `Finish::Asked` stays set, so `transmit` sends it after them.
The new slow start makes that common. `has_finished_first`, `is_established` (the NAT's timeout) and `take_reset` see the early `finish` too.

**Fix.** The whole call is staged, as `close` is.

**Test.** `tcp::turns::a_stream_with_bytes_to_send_ends_only_when_its_node_resumes` in the canaries, which failed before the fix. The tester's case is right now.
