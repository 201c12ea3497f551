# YA5. Restarting one of two machines abandoned audits

Status: fixed

**Found by** a tester of the audits.

**How it showed.** One of two workers was killed or drained for 15 s, or paused for 20 s. A correct sweep exited 106, with up to 17 audits abandoned.

**Cause.** Audits waited 5 s for a lost machine and not at all for a drained one, although the manual says 65 s. That was harmless while a match on the run's own machine counted.

**Fix.** They wait 65 s from when a machine's last worker drains or leaves. For a new leader, see [ZF1](ZF1-new-leader-abandoned-audits.md).

**Test.** `an_audit_waits_for_the_only_other_machine_while_that_is_restarted`.
