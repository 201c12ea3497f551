# H5. A failure that was never replayed was called verified

Status: fixed

**Found by** a tester of hosted nodes.

**How it showed.** A node that aborts by `rdrand` was `fail` in 18 of 40 runs, with "verified", and 7 of those artifacts did not fail on replay.

**Cause.** A refusal with no decision and no datagram was saved as it happened, to save time on a stack that cannot start.

**Fix.** The shortcut is gone. Such a stack now costs a few attempts for each seed, and not one. The story of an older file that may have taken the
shortcut says "recorded".

**Test.** `no_failure_is_reported_without_a_replay_or_dropped_because_it_does_not_recur`. The case of the same bug in the manual's list was wrong
before and is right now.
