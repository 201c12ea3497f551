# AN2. On a link that `set_link` makes slower than the others, every failed request is excused

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** Two nodes with `crossed-handshake-keys` passed 16 of 16 runs on a link of 100 ms. With the same latency from `set_links` they failed.

**Cause.** The kit compared each datagram's latency with that of `Links` alone, so the pair always counted as disturbed.

**Fix.** It compares with the datagram's own link, in its direction, which `View::latency` gives.

**Test.** `a_links_own_latency_excuses_nothing`, which failed without the fix. `a_distant_pair_is_answered` runs the correct node.
