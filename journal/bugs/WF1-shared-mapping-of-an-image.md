# WF1. A shared mapping of an image's file was silently private

Status: fixed

**Found by** running one C program on Linux and as a node. It read old bytes after `pwrite`, and a store after `mprotect` never reached the file, although `msync` succeeded.

**Cause.** A read-only `MAP_SHARED` of an unchanged file was allowed, and nothing kept it read-only or the file unchanged.

**Fix.** Making it writable is refused by name, and so is changing the file later in that boot.
