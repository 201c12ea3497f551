# TW2. Moving an `unwrap()` into another function made its bug count as gone

Status: fixed

**Found by** a tester of the fixes to adapted replays and ids.

**How it showed.** `--bisect` called the commit good, although the stored schedule panicked at that `unwrap()`.

**Cause.** TQ2's fix allowed another column or another function, and not both, nor another file.

**Fix.** A panic is akin if it differs in its place alone. The cost is that `--bisect` skips a commit that has any other panic with the same stock message and circumstances near the schedule.

**Test.** `edits::a_panic_whose_id_an_edit_has_changed_is_not_gone`, whose edit now extracts a function. That form has not been run without the fix; the tester's script was.
