# U4. A failure of another group counted as the wanted one

Status: fixed

**Found by** a tester of a team's week.

**How it showed.** Two bugs failed one window, one after a restart and one after a duplicate. `compare` called the second no news, `--bisect` blamed the first one's commit, and a fixed
regression was "back". A panic in a command was taken for one in a datagram's handler. And 5 of 348 failures shrank into the other bug.

**Cause.** The search and the shrinker compared signatures, which lack the needed fault. A signature without circumstances matched all that have some.

**Fix.** That wildcard is left only for version 1. A new schedule that has the signature must also fail without the kinds of fault that the stored one lacks, and
must not fail without the kind that its group names. That is two attempts, where shrinking each find would be thousands. The stored schedule's own failure always counts, since it may hold
a declared fault that it does not need.

The shrinker cannot know beforehand which kind of fault a run's failure needs, since removing one kind changes the ids of much else. So it asks afterwards. If the result has another message
than the original, and the original has the same message at about the same time without the kind that the result needs, shrinking starts again from there with that kind barred. The second
result is taken only if it needs another kind. That is one more replay for such a failure, and a second budget when it has strayed. Two bugs whose messages are the same can still change places. The first version still let 1 of 39 failures stray. Giving the remaining faults plain times did not mend that alone: the message held the time, which is now left out of the comparison.

**Test.** `trials::a_bug_that_needs_another_fault_is_not_the_stored_one` and `trials::a_failure_without_circumstances_is_not_one_that_has_some`, and `groups::a_failure_does_not_shrink_into_a_bug_that_needs_another_fault` in `seedbed`'s `shrinking`.
