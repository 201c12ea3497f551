# TT2. A new failure in a search's second copy was dropped

Status: fixed

**Found by** the tester who checked clients' records, in TK1's fix.

**How it showed.** A search had a known failure everywhere, and in another attempt a new one on one machine. That machine's verdict came
second, the leader confirmed it, and the sweep was green.

**Cause.** A search raised its alarm once, at its first failing attempt, and that was alike on both machines.

**Fix.** It raises the alarm again for each new check or cause, so a cancelled or dead try and a local run's earlier tries are covered too.
It stops after 65, which no verdict can list. Each costs one write to the ledger.

**Test.** `a_search_and_its_audit_give_each_distinct_failure`.
That passed with the fix undone, because [TT6](TT6-later-failure-of-a-like-kind.md) raises a search's failures once more with its verdict. A try that is lost never gets so far.
`a_search_that_is_cancelled_before_its_verdict_has_raised_each_failure` covers that, and fails with the fix undone.
