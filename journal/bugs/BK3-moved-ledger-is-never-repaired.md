# BK3. A `ledger` that is a link or a mount point never recovered from damage

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**How it showed.** The coordinator said `its disk failed` for ever, also after a restart.

**Cause.** Setting data aside renamed `ledger` itself, and its error was dropped.

**Fix.** Such a ledger's databases are moved to `damaged` within it, so the new copy is on the disk that the operator chose. A move that was cut short is finished at the next
opening, which has no test. An error is shown in the status.

**Test.** `a_ledger_behind_a_link_is_repaired_where_it_is`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now, without its control.
