# TB14. A known failure hid another check's at the same event

Status: fixed

**Found by** a tester of the clients.

**How it showed.** A reply with a stray record and a missing one was reported only as the first, so a known list made it green.

**Cause.** The kit kept one violation for each event.

**Fix.** It passes on all of them, unless two have the same message, as `recovers` and `undisturbed-request-succeeds` do. `answer-true` and
`lookup-sound` no longer stop at the first of their rules either. Within one rule, the first flaw still stands for the others. The tester
also read that an upgraded node kept its old profile; `Kit::offer_upgrade` now notes the new one.

**Test.** `one_event_can_fail_several_checks_but_the_same_thing_is_said_once` and `an_upgraded_node_is_held_to_its_new_profile`. The
tester's case fails on 4d099a0; this test was not run against that code.
