# TT4: Short-lived machines passed an audit on for ever

Status: fixed

**Found by** a tester, who followed the lead in [TN3](TN3-flapping-machine-still-holds-audits.md).

**How it showed.** With real workers, a sweep was still open after 241 s and 94 deaths. In the dispatcher's model, each of 50 machines had a new name, joined before the last was lost, and lived for less time than the run takes. The audit went from one to the next, beside the idle
machine that had given the verdict.

**Cause.** Another machine always suits an audit better, unless that very machine has been lost three times with it. The limit on waiting did not apply, since the audit never waited.

**Fix.** After ten losses in all, over at least 65 s, an audit goes to its author's machine, if that serves. It proves less there, as after three losses of the only other machine. An audit that died on another machine is still never made up for.

The first attempt counted only losses, and so cut short the minute that a test of TN3 requires. TN2's clock would not do either, since it does not run for a machine that is lost while it drains. Preferring machines that were there before the first loss was considered. It fails once the author's worker has reconnected.

**Test.** `an_audit_is_not_passed_on_for_ever_among_machines_whose_short_lives_overlap`, which fails without the fix.
