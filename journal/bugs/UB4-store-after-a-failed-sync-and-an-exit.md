# UB4. A store that repeated a failed one was lost if the process had restarted

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node exited when `msync` failed. Its next boot stored the same bytes and synced them, and a loss of power took them away.

**Cause.** [H16](H16-synced-bytes-lost.md) made such a store count once a sync has failed, but kept that fact in the process. The bytes stay visible until the power goes.

**Fix.** The disk keeps the fact, and forgets it with a loss of power or a wipe.

**Test.** The row `stored-by-the-next-process` of `crashes::after_a_failed_sync_only_a_new_store_is_saved` in the canaries, which failed without the fix. The tester's case passes.
