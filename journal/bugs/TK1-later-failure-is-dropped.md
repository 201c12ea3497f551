# TK1: A new failure behind a known one was dropped, and the sweep was green

Status: fixed

**Found by** the tester who checked clients' records.

**How it showed.** A run failed a known check everywhere, and then a new one on one machine. That machine's verdict arrived second, the leader confirmed it,
and `wait` exited 0. By reading, early audits, cancelled attempts and ordinary audits lost such a failure too.

**Cause.** A failing run's hash and its alarm both end at its first failure, and nothing else was compared. An audit stopped at the last failure that was listed.

**Fix.** An attempt raises a second alarm as soon as it has gone on past its first failure, before any shrinking, with the check and the cause of each later one.
Alarms are already kept until they are saved, so that one path covers second copies, early audits, cancellations and deaths. The ledger makes a mismatch if the verdict
claims to list every failure and lacks one of these. A verdict that was cut short claims no such thing, and is never green anyway. A local run's tries follow the same rule.

An audit of a failure now also goes on to the run's end, and raises that alarm. One that dies on the way is unfinished. An early audit no longer counts as a match
for a verdict with several failures, and a try that is cancelled after a replay has differed raises an alarm for that.

Comparing the hash at the last failure was considered. Verdicts do not store it, and an attempt that dies after a failure has none. So two attempts that have the same
failures are still not compared behind the last of them.

The costs are one more write for a run with several failures, and one more attempt for each audit of a failure. They were not measured.

**Test.** `a_failure_gets_a_mismatch_from_a_later_failure_that_it_does_not_list` and `a_later_failure_raises_the_alarm_and_an_audit_looks_for_it`. Both need the new
types, so they were not seen to fail. The tester's script now exits 107 where it exited 0. The alarm for a replay that differed, and the rules for local tries and early audits, have no test of their own.
