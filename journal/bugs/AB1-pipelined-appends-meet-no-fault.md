# AB1. No fault test has a round trip long enough for pipelined appends

Status: fixed

**Found by** a reader of the project's history.

**How it showed.** It was only read. No loss was seen.

**Cause.** The fault test's proxies added no delay.

**Fix.** They take `--round-trip` and `--link-kib`. The history held with three coordinators at 50 ms in all episodes and at 300 ms
with power cuts, and with five at 80 and 150 ms.

**Test.** `.ci/faults` has a schedule at 80 ms.
