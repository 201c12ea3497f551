# AA5. An endless loop passed if it yielded, polled a socket or had only just begun

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** A node looped on `yield_now` for 30 s, polled a socket for 9 s, or watched the clock for 100 ms. Each passed.

**Cause.** Yields counted as sleeps, a loop that listened was excused, and one of under 175 ms was not looked at.

**Fix.** [Only going idle acquits a node](../stuck-nodes.md). A correct node that never idles is now inconclusive until its scenario calls `allow_busy_nodes`.

**Test.** `a_node_that_never_idles_never_passes` in `stuck_nodes.rs` of the canaries, which generates nodes and crosses them with stalls and ways of stopping. It failed before the fix.
