# C16. A fault that was asked for by name was dropped in silence

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** With `faults=all,damage` and `shape=fixed`, nothing was damaged and nothing said so.

**Cause.** Every shape but `hostile` removed four hazards from any list.

**Fix.** They are removed only from the default list. A list that spells out exactly the default cannot be told from it, and behaves as the
table of shapes now says.

**Test.** `a_hostile_fault_that_is_asked_for_by_name_is_in_every_shape`. The tester's case fails on 4d099a0; this test was not run against
that code.
