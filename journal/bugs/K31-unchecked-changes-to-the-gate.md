# K31: Nobody knew whether two changes to the rejoin rule lose verdicts

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** Ignoring a restart between the two rounds, and asking the witness only in the first, passed every walk and
story.

**Cause.** The first needs five coordinators and many exact steps. The second is covered by another check.

**Fix.** The code was right. A tester found a story in which the first loses a verdict, and it is now a test.

For the second there is an argument and no proof. The witness has not restarted between the rounds, so it stops vouching only if
its latest roster has changed. If that change is committed, the disk that is furthest ahead has it too, and the rule refuses the
skip for that reason. If it is not, nobody has been promoted, and the skip is safe. The check stays, since it costs nothing.

**Test.** `a_restart_between_the_rounds_hides_a_copy_that_moves`.
