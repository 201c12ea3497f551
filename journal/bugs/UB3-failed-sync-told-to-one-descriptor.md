# UB3. A failed sync was reported through only one open file

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A background flusher's `fsync` failed. The writer's own, on another descriptor, then succeeded without the bytes, and a crash lost what it had acknowledged. The node is correct on Linux.

**Cause.** Only the call that was waiting got `EIO`. Since 4.13, Linux reports a failure once through each open file that the inode had then.

**Fix.** The kernel counts failures, and each open file notes the count up to which it has reported. The same mistake was in `msync`, in writes with `O_DSYNC` and in `syncfs`, which since 5.8 reports the failure of any file. All
four now look. A sync compares when it ends, so one that overlaps the failure reports it too. Directories are left out, since they give up on nothing. It costs an allocation for each `open`, which was not measured.

**Test.** `crashes::every_open_file_reports_a_failed_sync_once` in the canaries, which failed without the fix. It follows the manual pages, since no real disk was made to fail. The tester's case passes.
