# TO2. A shortened scenario counts as a fix if it ends with a wait

Status: open

A shorter `run_for`, `run_until` or `during` in which the failure came is fixed. A loop with fewer rounds is open, with the other edits under "What is left".

**Found by** a tester of the fix of TI6.

**How it showed.** A bug showed at 40 s of `run_for(60s)`, which a command and a wait followed. With 30 s, `--adapt` passed, `--bisect` called the commit good, and the kept regression was green.

**Cause.** One more wait than the failing run had ended excused any earlier end. The failing run had never reached its last wait, so every shortened run had one more.

**Fix.** The pace that TO1 added counts the pauses between two waits, and their time. If the failure came in a pause, and that part of the scenario now has as many pauses and less time, a later wait is no excuse.

**What is left.** The first has a case. The others come from reading the rule, and were not run.

- A loop of pauses with fewer rounds, which a wait follows. By its pace it is a poll that a fix has ended sooner, and calling it stale would bring TO1 back for every scenario that polls.
- A shorter `at_most`, or a shorter pause before the wait in which the failure came, if a wait is then met.
- A failure that came after the scenario's return, if the edit shortens what had prolonged the run, and that is a monitor's alarm or another check's window with an opener. This was stale before the fix of TO1.
- Files of earlier releases, which have no position.

Comparing the two logs up to the earlier end might tell a shorter loop from a poll, since only a fix changes what the nodes do. It was not tried: an artifact has only part of its log, and harmless edits change a log too.

**Tests.** `edits::a_shorter_pause_or_window_confirms_no_fix_whatever_waits_are_around_it`, which was not run without the fix. The tester's script was wrong before it, and is right now. With a loop in place of its
one pause it is `tests/open-bugs/trials/fewer-pauses.sh`, which is expected to fail.
