# C4. After a pause, a tapped node's resent requests counted as new

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** 3 of 356 runs of the tapped reference node failed `lookup-sound`.

**Cause.** Requests were forgotten by a clock that runs on during a pause.

**Fix.** They are forgotten by the unpaused clock.

**Test.** `a_request_that_is_sent_again_after_a_pause_is_not_a_new_one`. The tester's case fails on 4d099a0; this test was not run against
that code.
