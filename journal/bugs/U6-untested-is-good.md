# U6. `--bisect` called a commit good that it could not test

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** Commits that hung, or missed an earlier wait, were good, and a later commit was blamed. A mistyped path blamed the first commit. With `--set` and no
package, the kept build was tested.

**Cause.** The search took a hang for "not found", and never asked whether the schedule got as far as its failure. Git reads exit status 2 as "bad".

**Fix.** A hang ends the search as undecided. If nothing is found, the schedule is run to the failure's time. Another failure by then makes the trial undecided,
unless the run goes on to its end. After a panic, the last input before the stored failure must also still come. The first version asked only whether decisions were lost, and
the tester's case showed that a crash can swallow a command under a schedule that has none. That gives 125, and in `compare` "was not tried". A file that cannot be used gives 128,
which stops git. A stale schedule whose full search finds nothing is still good: most old commits make a schedule stale, and skipping them all would name no commit.
A mistyped flag at first still exited 2, and now gives 128 too.

**Test.** `trials::code_that_never_gets_as_far_as_the_failure_is_neither_good_nor_rid_of_it`.

**Later.** A commit is now good only after [rediscovery](../rediscovery.md). Test: `trials::a_pass_says_what_it_rules_out_and_needs_a_measurement`.
