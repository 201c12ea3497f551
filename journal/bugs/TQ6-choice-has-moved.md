# TQ6. A bug that had moved to another option of a choice passed for fixed

Status: fixed

**Found by** a tester of adapted replays.

**How it showed.** A scenario chose the step before a crash. The bug needed that and a lost datagram, and an edit moved it from step 3 to step 4.

**Cause.** New schedules keep the seed, and so its choices. Other seeds were tried only for a schedule with no fault.

**Fix.** The search tries the schedule with each option of each of its last 16 choices: 32 options in any case, and more within 1,500,000 events for each choice. That includes a choice of the first option, which is no decision. A command's moment had the same gap, and is now moved like a fault.

**Test.** `edits::a_bug_that_has_moved_to_another_option_of_a_choice_is_found`. It fails with the command of a4b9cde2.
