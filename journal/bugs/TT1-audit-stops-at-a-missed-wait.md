# TT1. An audit did not look behind a known missed wait

Status: fixed

**Found by** the tester who checked clients' records, in TK1's fix.

**How it showed.** A run missed a listed wait everywhere, and then violated an open window on one machine. Whenever that machine was the
auditor, the sweep was green.

**Cause.** An audit went on to the run's end only if the scenario had returned. But a run whose wait is missed also goes on, for its open
windows, and its verdict also claims to list every failure.

**Fix.** The audit goes on unless the run was cut short, which is the test that the ledger applies to the verdict. It costs one more attempt
for each audit of such a failure.

**Test.** `a_later_failure_raises_the_alarm_and_an_audit_looks_for_it`, with the scenario `waits_in_vain`.
It fails with the fix undone.
