# BP3. `set_up` with a file syncs the node's whole disk, so the restart that follows hides a missing `fsync`

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong pass.

**How it showed.** A key that was never synced survived 100 of 100 losses of power. The running boot also saw the next one's file.

**Cause.** `set_up` called `write_file` at once for each file.

**Fix.** The files wait for the next boot, unless the node is down. Only a directory in which a name on their way is unsynced is synced first, with any file that they replace. A scenario that wants the running boot to see a file must now call `write_file`.

**Test.** `crashes::a_new_setup_waits_for_the_next_boot_and_saves_only_its_own_files`. It failed without the fix. The first case now passes.
