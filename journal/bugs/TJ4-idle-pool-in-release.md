# TJ4. An idle pool failed `no-deadlock` in a build without line tables

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** Workers that share a receiver under a lock failed every seed under `cargo test --release`, and passed under `seedbed
run`.

**Cause.** An idle thread with none of the node's code on its stack counted as holding no lock. A worker's closure is inlined into the
standard library's frame, so without line tables it seemed to have none.

**Fix.** That rule was only ever needed for tokio's own threads, and now applies to no others. Every other idle thread is searched for a
reference to the lock. A pool that runs on `spawn_blocking` can still be misjudged in such a build, if its whole closure is inlined into
tokio's frame.

**Test.** `nor_is_it_without_line_tables` in `tests/optimised`, which fails without the fix.
