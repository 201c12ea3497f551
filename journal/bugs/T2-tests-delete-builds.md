# T2. Tests that failed together deleted the builds of earlier failures

Status: fixed

**Found by** a tester of the clients.

**How it showed.** With 32 failing tests at once, an earlier build was deleted, and up to 17 tests could not save their artifacts.

**Cause.** Pruning counted the half-written copies of the other tests as builds.

**Fix.** Pruning skips those copies, and holds a lock that saving shares. It also follows the rule of [K39](K39-builds-outlive-artifacts.md).

**Test.** `no_build_is_pruned_while_an_artifact_needs_it_or_while_it_is_being_copied`.
