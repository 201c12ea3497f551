# AE1. An edit that left the failed check nothing to judge was confirmed as a fix

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** A node that forgot requests was edited to start none. `--adapt`, `--bisect` and its kept regression passed, and `compare` said `GONE`.

**Cause.** A trial asked only whether the check was listed, even with a count of zero.

**Fix.** The measurement stores the checks, rules and `sometimes` that every failing run judged, and the harmless events and datagrams around the failure. Fresh runs must have them too. See [the design](../evidence-for-a-fix.md). Dropping an event that never came without the failure is [XA1](XA1-edit-makes-a-bug-rarer.md): a true fix does just that.

**Cost.** Up to four logged runs when measuring, and usually one when confirming. A stale answer takes up to ten times the runs. A fix that removes a whole situation needs `keep --confirm`. Regressions that 0.4.0 kept demand only their own check.

**Test.** `false_fixes::a_node_that_leaves_its_check_nothing_to_judge_is_not_fixed`.
