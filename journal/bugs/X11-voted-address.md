# X11. A node that learnt its public address failed `answer-true`

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** Behind a full-cone NAT with 12 peers, the crate failed 3 of 3 seeds.

**Cause.** The reporter knew only the records that it had signed.

**Fix.** `Reporter::follow_record` reads the implementation's record before each datagram leaves, and saves and reports a newer one. An
event would not do, since the crate withdraws an address with none. An update keeps the voted address, and is signed again if the crate took
its number meanwhile. `record-true` accepts an address that a NAT has given the node. KL3 is about a loss of power just after a vote.

**Test.** `a_record_that_the_crate_signs_is_reported_and_saved`. The tester's case fails on 4d099a0; this test was not run against that
code.
