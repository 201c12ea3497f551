# RC4. A bug that needs a declared restart is taken for one that does not

Status: fixed

**How it shows.** `compare` calls a new group `STILL` and exits 0, and `--bisect` calls the old code bad.

**Cause.** Declared faults stay in a found schedule, and nothing asked whether its failure needs them.

**Fix.** It must fail in the same words without them. The other direction is JB4.

**Test.** `a_new_group_is_not_taken_for_an_old_one_with_another_need`.
