# TX6. A search of nodes that rely on sharing was about 20 times slower, and inconclusive under a limit

Status: fixed

**Found by** a tester of the fix of K63, with which it was new.

**How it showed.** A search that had taken 0.8 s of processor time took 27 s, and had no verdict with `--wall-limit 10s`.

**Cause.** It repeated its first 32 attempts without sharing whatever that cost, and their time counted against its limit.

**Fix.** Repeats do not count against the limit, and one is skipped while they have used over 0.5 s more than the attempts. So they about double a search at worst, plus one repeat. Where sharing saves much, fewer attempts are checked without it.

**Test.** `verdicts::repeats_without_sharing_use_none_of_a_searchs_time` in `crates/seedbed/tests/exhaustive`. It was not run without the fix.
