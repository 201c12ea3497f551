# DC1. Two tests failed on a quick, idle machine

Status: fixed

**Found by** CI, and traced by a tester, a model. Class: a flaky test.

**Cause.** A pass was repeated without sharing if it took at most 0.3 s. Two tests of `proofs.rs` outlasted that by counting to a billion, which a quick machine does in 0.286 s.

**Fix.** That of [DB7](DB7-speed-decides-whether-sharing-is-tested.md). The tests have 160,000 events in place of their loops, and keep every assertion.

**Test.** `an_audit_that_proves_also_repeats_a_run_of_ordinary_size_without_sharing` and `so_does_the_repeat_of_a_plans_first_run`. Without their loops, both failed on the former rule.
