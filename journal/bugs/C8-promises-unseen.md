# C8. Promises that the events could not show left a sweep green

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** A node promised `lookup_parallelism` and `lookup_returns_responders`, reported no request of a lookup, broke both, and
passed.

**Cause.** What a rule needs was said in three places, and none had every rule.

**Fix.** `Rule::is_shown_by` says it once, in a match with no default, so a new rule cannot be forgotten. A promise that it does not show is
a blind spot, which is unmet whatever the counts say. That also covers `evicts_only_for_room`, a `lookup_recall` above the default, and
`withholds_after_failures` without answers.

**Test.** `a_promise_that_tightens_a_rule_needs_its_events_too`. The tester's case fails on 4d099a0; this test was not run against that
code.
