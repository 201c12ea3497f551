# RC5. A panic in the same words at another site of its file is taken for the stored one

Status: fixed

**How it shows.** With two like calls of `expect`, a fix of one fails, `--bisect` calls good commits bad, and `compare` says neither `NEW` nor `GONE`. A new one still gives 106.

**Cause.** An edit may rename a site, so an equal cause is enough.

**Fix.** Only the stored site counts as found. Another site is another bug if the failure's run listed it, if the old build's fresh runs panicked there, or if the build is the failure's own. Any other is a lookalike: the search goes on past it, and without the stored site it says that it cannot tell. `--bisect` skips, `--adapt` is stale unless the schedule itself fails, and `compare` says `UNDECIDED`. `keep --confirm` accepts a lookalike that is listed as known, since green is then right whichever bug it is.

The price is that an unfixed bug whose site was renamed is no longer called bad, and takes as long to try as a fix.

**What failed.** Asking whether the new build's table still has the stored site. The tables of two small edits each gave the wrong answer. A true fix, from `expect` to `unwrap_or_default`, removes the site, so its twin is still taken for it. And a bug that moves into a copy of its function leaves the site in the table, so unfixed code would seem to have another bug. A sound rule needs the old build's table too, which an artifact does not hold.

**Test.** `a_like_panic_that_the_old_build_had_too_is_not_the_stored_one`, and `a_like_panic_that_the_old_build_never_showed_may_not_be_the_stored_one`.
