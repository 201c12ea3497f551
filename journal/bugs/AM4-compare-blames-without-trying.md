# AM4. `compare` says `NEW` when it could not start the old build

Status: fixed

**Found by** a tester of the clients.

**How it showed.** Two nights had one build, and the old copy had lost its mode. `compare` exited 100.

**Cause.** One kind of trial stood both for a build that lacks the scenario and for every error.

**Fix.** Only an answer of the other build can make a group `NEW`. Any other error leaves it `UNDECIDED`, with status 106.

**Test.** The end of `compare::a_group_that_one_night_missed_by_luck_is_still_there`, which had expected 100.
