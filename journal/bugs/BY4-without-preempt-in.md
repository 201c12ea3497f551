# BY4. Taking a package out of `preempt-in` passed for the fix of its race

Status: fixed

**Found by** a tester of the clients, a model. Class: wrong pass.

**How it showed.** With only that line deleted, the kept regression was green, `--bisect` called the commit good, and `compare` said `GONE`.

**Cause.** The list was in neither record of a build, and fresh runs without such points cannot fail.

**Fix.** A build records its list. If a failure's shrunk schedule stalls a thread between basic blocks, a build that lacks any of its packages confirms nothing. For a file of 0.4.0, which has no list, the build must have some list.
Adding a package is harmless, and stays green. Moving the code to a package that is not listed is an edit of the code that hides a bug, as in [XA1](XA1-edit-makes-a-bug-rarer.md).

**Test.** `blocks_are_lost_with_any_package_and_not_by_adding_one` tests the new rule, so it cannot run without the fix. The tester's case exited 1 before, and exits 0.
