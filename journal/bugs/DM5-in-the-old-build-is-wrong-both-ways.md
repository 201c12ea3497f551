# DM5. "Does the last good build have it too" is wrong both ways

Status: fixed

**Found by** a tester of the clients, a model. Class: wrong answer.

**How it showed.** A new `unwrap` was said to be in the old build, which had one elsewhere. A rare bug of both builds was said to be new in 4 nights of 20.

**Cause.** The answer came from one replay, which ignored the site and took decisions that found no event for a pass. Any old failure with the same signature was a yes too.

**Fix.** It is the trial that `--bisect` makes. If that decides nothing, or the old build only has a like failure, the answer is null.

**Test.** `a_planted_defect_is_no_failure_of_the_old_build` and `each_new_group_says_whether_the_last_good_build_has_it`. Only the tester's two scripts were seen to fail without the fix.

**Cost.** A group that the old build lacks takes up to ten processor seconds to measure, and then fresh runs of the old build.
