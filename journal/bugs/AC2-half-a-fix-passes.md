# AC2. Half of a fix passed, although fresh runs still failed the same check for the same cause

Status: fixed

**Found by** a tester of a team's first week.

**How it showed.** "PASS … not found in 475 runs, of which 239 failed in other ways". The bug was closed to retries and still open to duplicates.

**Cause.** A failure that needed another kind of fault was taken for another bug, and its run for evidence.

**Fix.** Any failure of the same check and cause leaves the trial stale, unless the user has listed its group (`fix/siblings.rs`).

**Cost.** A true fix is stale beside an unlisted bug of the same check and cause, and `--bisect` skips such commits. Two tests that expected "good" there now expect "skip".

**Test.** `false_fixes::half_of_a_fix_is_no_fix_even_if_both_groups_of_the_bug_were_listed`.
