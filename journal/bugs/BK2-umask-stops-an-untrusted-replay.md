# BK2. Root with a umask of 027 could replay no file of another key's sweep

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** `replay`, `log` and `shrink` exited 2 with `Permission denied`.

**Cause.** The sandbox switches to `nobody`, whom the umask had kept from the build.

**Fix.** Root's sandbox lets others read and execute a build before it switches, which also mends those that were fetched earlier. Its folder keeps its mode.

**Test.** `a_build_that_only_its_owner_may_read_starts`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.
