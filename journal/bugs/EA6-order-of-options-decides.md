# EA6. A search that found a race in a branch with no part is now "complete" and passes, if the branch with a part is the first option

Status: fixed

**Found by** a tester of the fixes, a model. Class: small.

**New with fc8b14c9.** The build before it finds the failure with both orders (exit 100).

**Promise.** search.md now says that a branch with no part is not varied if another has one, so the pass is *as documented*. But the verdict depends on the order of the options, an existing scenario goes from FAIL to a complete PASS, and the summary ("in the searched part of the run") does not say that a whole branch had no part and was not searched.

**How it showed.** `choose_from("branch", ['p', 'r'])`: `p` has a `search_within`, and `r` has a two-datagram race that fails in one order. `--strategy exhaustive` exits 0. With `['r', 'p']` it exits 100.

**Control.** With `r` alone it exits 100.

**Cause.** `Parts::take` confines every path once one has reached a part. Failures that were found before that are kept, so only the order decides. It would be enough for the summary to count the attempts that reached no part, and for the changelog to tell of the change.

**Fix.** That change was undone, since the bug that it mended, [UA6](UA6-part-in-one-branch.md), gives no answer and never a wrong one. The tester's case was not run again.
