# BB3. With the ready adapter, a fix of the client's settings counted as an edit of the scenario

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** Raising `request_retries` in `Client::config` mended the bug, and `--adapt` exited 106.

**Cause.** A node was known only by an `impl` of a node's trait in the test's crate.

**Fix.** An `impl Client` is a node's code too, unless the crate has a trait of that name. Files of 0.4.0 are compared by their former hash.

**Test.** `an_item_that_a_node_uses_in_any_way_does_not_count`.
