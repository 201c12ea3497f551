# AH9. A client or worker of another release is told only that no coordinator leads

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** `cluster backup` against an older cluster gave `tls handshake eof`, and pointed to `cluster status`, which exited
0.

**Cause.** The older coordinator's alert did not reach the caller.

**Fix.** A caller also offers the protocol for statuses, which the releases share. If the other end chooses that, the caller says
that it runs another release. It still tries again, since an upgrade may be under way.

**Test.** `a_caller_is_told_that_a_coordinator_has_another_release`, which failed before.
