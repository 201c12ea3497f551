# L9: An error on the `blobs` directory aborts a coordinator

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** All three coordinators aborted when that directory could not be opened for five seconds.

**Cause.** lsm-tree 3.1.10 forgot to sync the directory. We did it from a logger that the library calls at the right moment, which
could stop a flush only by panicking, and any panic aborts a coordinator.

**Fix.** lsm-tree 3.1.14 syncs the directory itself and returns the error, so the logger is gone. With it went fjall's own
warnings in the debug log.

**Test.** `a_blob_files_name_is_durable_before_a_manifest_relies_on_it` shows that the sync still happens, and
`a_coordinator_recovers_from_a_flush_that_fails_while_writes_wait_for_it` that errors under that directory are survived. No test
in CI fails the directory alone.
