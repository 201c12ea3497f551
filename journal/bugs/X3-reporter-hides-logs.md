# X3. `read_request_ids` switched the node's own logging off

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** A panic in a log line passed, if the node's subscriber came after the call, or if it read the lines through `log`.

**Cause.** The adapter's subscriber became each thread's, and passed events only to the one that was there before. `tracing` also stops
feeding `log` once any subscriber exists.

**Fix.** `Link::overhear` puts a listener in the host's printer, which already passed everything to the node's global subscriber. Where
`tracing` would have fed `log`, the printer does. Looking for the global subscriber swaps the thread-locals, so it is done only once the
node has made one. Every line now costs a call to the printer; that was not measured by itself. TH6 has the differences that were left.

**Test.** `examples/sigp-discv5/tests/scenarios/logging.rs`. The tester's case fails on 4d099a0; this test was not run against that code.
