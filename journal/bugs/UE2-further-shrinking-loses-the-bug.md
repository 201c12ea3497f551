# UE2. `seedbed shrink` made a sound schedule fail correct code

Status: fixed

**Found by** a tester of the shrinker.

**How it showed.** A bug needed a duplicate and a loss, and had lost its crowd. Further shrinking traded both for the loss of the only replica's answer, which fails any code.

**Cause.** A result was tried in silence only if it lacked other nodes than the schedule that the round began with. That one lacked them already.

**Fix.** Any result that lacks nodes is tried. If it fails so, and the round began without some nodes, only decisions are deleted from what it began with. It costs a few attempts a round.

**Test.** `shrink::shrinking_further_keeps_the_bug_of_a_schedule_that_has_lost_its_crowd`.
