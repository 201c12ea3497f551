# BR6. A backup that was hung up on or killed left a hidden file, which nothing removed

Status: fixed

**Found by** a tester of the fleet, a model. Another had seen it once.

**How it showed.** `.tmpXXXXXX` stayed beside the target, with part of the ledger, and later backups kept it.

**Cause.** Nothing told it from another program's file.

**Fix.** It has a name of its own and is locked, and the next backup into that directory removes it, as `restore` does with its own. A file without a name was not chosen, since network file systems have none.

**Test.** `a_backup_removes_what_a_killed_one_has_left_and_nothing_else`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
