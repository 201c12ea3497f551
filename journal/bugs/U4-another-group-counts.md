# U4. A failure of another group counted as the wanted one

Status: open

**Found by** a tester of a team's week.

**How it showed.** Two bugs failed one window, one after a restart and one after a duplicate. `compare` called the second no news, `--bisect` blamed the first one's commit, and a fixed
regression was "back". A panic in a command was taken for one in a datagram's handler. And 5 of 348 failures shrank into the other bug.

**Cause.** The search and the shrinker compared signatures, which lack the needed fault. A signature without circumstances matched all that have some.

**Fix.** That wildcard is left only for version 1. A new schedule that has the signature must also fail without the kinds of fault that the stored one lacks, and
must not fail without the kind that its group names. That is two attempts, where shrinking each find would be thousands. The stored schedule's own failure always counts, since it may hold
a declared fault that it does not need.

The shrinker's part is open.

**Test.** `trials::a_bug_that_needs_another_fault_is_not_the_stored_one` and `trials::a_failure_without_circumstances_is_not_one_that_has_some`.
