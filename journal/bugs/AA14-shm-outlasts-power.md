# AA14. Files in `/dev/shm` and `/run` outlast a loss of power

Status: fixed

**Found by** a reader of the manual, a model.

**How it showed.** A node kept its key in `/dev/shm` and synced it. The key survived 20 of 20 crashes.

**Cause.** Both directories were ordinary parts of the one disk.

**Fix.** A loss of power empties them, and then puts back the files that the node's `Setup` or image has there. Each is a file system of its own, so a `rename` or `link` out of one gives `EXDEV`.

**Test.** `power_takes_the_files_that_linux_keeps_in_memory`.
