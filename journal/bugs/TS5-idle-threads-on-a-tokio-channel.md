# TS5. Plain threads that share a tokio receiver failed `no-deadlock` without line tables

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** Four threads looped on `receiver.lock().unwrap().blocking_recv()` under `cargo test --release`.

**Cause.** [TJ4](TJ4-idle-pool-in-release.md)'s rule took any thread with a function of tokio's among its frames, and no line of the node's, for one of tokio's own.

**Fix.** A thread is idle in a pool if, going outwards, its frames reach the pool's loop before any job. tokio and rayon both call jobs through a pointer, so that needs only the symbol table. This also
mends the pool on `spawn_blocking` that TJ4's entry admits.

**Test.** `an_idle_pool_is_none` and `nor_is_it_without_line_tables` in `tests/optimised` have both kinds of pool. `the_idle_workers_of_a_runtime_hide_no_deadlock` in the canaries is the other side.
