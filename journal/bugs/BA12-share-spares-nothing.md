# BA12. In an ordinary project `seedbed::share!` spares no call, and gives no warning

Status: open

**Found by** a tester of the simulator's core, a model.

**Promise.** real-code.md: "seedbed can compute such a result once for the run", and "warns of a function that it cannot share".

**How it showed.** `share-spares-nothing.sh`. The project depends only on `seedbed`. Thirty nodes call one pure, shared function with the same input. Each computes it, so a run takes 103% of the processor time that it takes with `sharing=false`.
There is no warning. A fresh project from `seedbed init` does the same. Plain, tokio and blocking nodes all do this, in every run. Hashes are not affected.

**Control.** If the project also depends on foldhash 0.1 and 0.2 with their default features, the run takes 14%. The canaries have both with `std`, which is why their tests do not see this.

**Cause.** `seedbed-host` asks for both releases of foldhash without `std`. Each then keeps its counter in a static, and not in a thread-local. `examine` in `sharing/rehearsal.rs` calls `outside_on` while it watches for writes to statics,
and `outside_on` ends with `map_keys::set`, which writes those counters. So they are recorded as locks of the function. A node's counters never have the rehearsal's values, so `are_locks_free` is nearly always false, and `Shared::call` makes the real call without noting an obstacle.
`strace` showed exactly these two writes in the rehearsal. By reading, one release without `std` is enough, as in `examples/sigp-discv5`, and the hooks of `seedbed-secp256k1` are not affected, since they have no rehearsal.

Class: broken promise. Trigger: plain use of `seedbed::share!`.
