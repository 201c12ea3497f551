# BC4. A worker whose cache reaches a disk quota never makes room, so it takes no new build again

Status: open

Found by a tester of the fleet, a model, from an earlier reader's lead.

**Promise.** "Every job gets done while a sound worker remains" (`docs/internals/promises.md`). If "the cache is full", a worker "fetches the build again, or reports the reason without using a try" (`docs/internals/sweeps.md`). It does report the reason, so this is a small breach: what fills the cache is its own unused builds.

**How it showed** (`worker-quota.py`). The only worker may store two and a half builds. Three sweeps in turn each have a new build. The third has not ended after 120 s, and the worker keeps logging `Disk quota exceeded`. 2 of 2.
A preloaded library gave the error; no real quota was tried.

**Control.** With `ENOSPC` at the same size, all three pass (2 of 2).

**Cause.** `Cache::insert` in `crates/seedbed-fleet/src/builds/cache.rs` evicts only after `ErrorKind::StorageFull`. `EDQUOT` is `ErrorKind::QuotaExceeded`.

Class: hang. Trigger: plain use, by workers whose user has a quota below the cache's 2 GiB.
