# BI3. With `drop` allowed, a `reset` at the `SynAck` still leaves the dialler's end open for good

Status: fixed

**Found by** a tester of scenarios and the network, a model. Class: wrong failure.

**Promise.** faults.md: "A TCP connection is reset at both ends". network.md: "That reset ends the other side even if it is lost". This is what AJ9's fix left.

**How it showed.** The server speaks first. Each client is done at the greeting or at any error. With `reset` and `drop`, a client still waits after an hour of calm in 5 of 500 seeds. Seed 21, shrunk:

```text
*  6.010367s  bob -> client-12  tcp::SynAck followed by a reset
*  6.010367s  bob -> client-12  tcp::Rst dropped
   6.020734s  bob -> client-12  tcp::SynAck delivered
   6.031101s  client-12 -> bob  tcp::Ack delivered
*  6.031101s  bob -> client-12  tcp::Rst dropped
```

**Control.** With `reset` alone, 500 of 500 pass.

**Cause,** by reading. `take_forced_reset` (`streams/faults.rs`) finds the connection by `is_from_this_peer`. A dialler in `SynSent` has `received` and `offered` of 0, so it never matches. The `SynAck` that is still under way then opens it.

**Fix.** A dialler is known by the number that the reset acknowledges. So is a cookie, which had the same gap by reading, and has no test.

**Test.** `tcp::scripts::a_reset_in_a_handshake_ends_the_dialler_though_it_is_lost` in the canaries, which failed before the fix. The tester's case is right now.
