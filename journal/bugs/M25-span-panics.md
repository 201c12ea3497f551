# M25. A panic in a span's field passed beside `read_request_ids`

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** 5 of 5 runs passed, though the node's subscriber came first.

**Cause.** The adapter's layer passed on events and not spans.

**Fix.** That of X3.

**Test.** `an_earlier_subscriber_gets_its_spans`. The tester's case fails on 4d099a0; this test was not run against that code.
