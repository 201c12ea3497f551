# M3. With the default profile, defects in split replies and nonces were green

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A node that lost records in every split reply passed 8 of 8 runs, with exit status 0. K49 is the same.

**Cause.** Only the rules that a profile claimed were demanded, and the default claims no event.

**Fix.** `reply-whole`, `valid-handshake-accepted` and `nonce-unique` are unmet for a node that cannot show them, in every shape and
whatever other nodes show, unless `Profile::gives_up` names them. No run's verdict changes. A team with such a profile goes red until it
emits the events or gives them up.

**Test.** `split_replies_handshakes_and_nonces_are_reported_or_given_up_by_name` and
`nonces_that_some_node_does_not_report_stay_unmet_in_any_shape_unless_it_gives_them_up`. The tester's case fails on 4d099a0; this test was
not run against that code.
