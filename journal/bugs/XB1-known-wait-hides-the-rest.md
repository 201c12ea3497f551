# XB1. A known failure that ended every run hid the rest of its scenario

Status: fixed

**How it showed.** All 20 runs missed a listed wait, a later check that would have failed was never judged, and the result was `PASS`. `compare` passed a group that had grown beyond chance, and a night that had diverged in an audit.

**Cause.** Green was whatever remained when no failure was new.

**Fix.** [Each of these gives 106](../known-needs-evidence.md).

**Test.** `known::evidence`, and `a_sweep_that_lacks_evidence_is_no_pass`.
