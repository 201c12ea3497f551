# BB3. With the ready adapter, a fix of the client's settings counts as an edit of the scenario, so it is never confirmed

Status: open

A tester of the clients and connectors, a model, found it.

**Promise.** A scenario's source is "its function, and the helpers, constants and monitors of its crate that it uses and no node does" (`docs/failures.md`).

**How it shows.** `fixed-setting-is-stale.sh`. The client is laid out as in `docs/tutorial-discv5.md`, with its settings in `Client::config`, which each node calls at each boot. A ping fails after one loss.
Raise `request_retries` there from 1 to 2, which mends it. `replay --adapt` exits 106: "its scenario's source has been edited. Try the fix with the scenario as it was". That cannot be done, since the edit is the fix.
By reading, any change to `config`, `adjust` or `record` likewise turns all of the scenario's kept regressions red.

**How often.** 2 of 2.

**Control.** The same setting, changed through a constant of the library, gives `PASS`.

**Cause.** `OF_NODES` (`seedbed-macros/src/helpers/source.rs`) knows a node only by an implementation of `Node`, `TokioNode`, `BlockingNode` or `Launch` in the test's crate. The ready adapter's is in
`seedbed-sigp`, so `source_hash` takes the user's `impl Client` for helpers of the scenario.

Class: wrong failure. The trigger is plain use.
