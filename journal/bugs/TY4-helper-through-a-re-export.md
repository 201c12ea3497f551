# TY4. A shared helper's `sometimes` was not demanded through a re-export or an inline module

Status: fixed

**Found by** a tester of TW3's fix, which caused it. No release had it.

**How it showed.** `common::judge(sim)`, for a function that `common` re-exports, left its unreached `sometimes` green.

**Cause.** A call by path counted only after `crate`, `super` or the module of the function's file.

**Fix.** It counts after `self` and after any module that the crate declares. A path through an alias or a crate's name still does not count, which is part of K47.

**Test.** `another_types_or_crates_function_is_not_a_shared_one_of_that_name`. Its new assertion has not been run without the fix, and the tester's script was not rerun.
