# TW3. `Vec::new()` demanded the `sometimes` of a shared `Network::new`

Status: fixed

**Found by** a tester of the fixes to adapted replays and ids. No release had it.

**How it showed.** A scenario that never mentions `Network` was red for its unmet `sometimes`.

**Cause.** K47's last fix left out methods, but not a type's other functions, and took any call of the name for a call of the shared one.

**Fix.** A type's functions are left out. A call after a path counts only if the path ends in one of the crate's modules ([TY4](TY4-helper-through-a-re-export.md)).

**Test.** `another_types_or_crates_function_is_not_a_shared_one_of_that_name`. It has not been run without the fix; the tester's script was.
