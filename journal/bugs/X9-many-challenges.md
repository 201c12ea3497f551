# X9. The tap went blind after 32 unanswered challenges

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** With 33 peers and a pause, one handshake had no label, and its session could not be read.

**Cause.** The limit was for all peers together.

**Fix.** A challenge is filed under the peers that were asked at its source. Those from an unknown source have a limit that grows with the
peers.

**Test.** `the_tap_follows_many_challenges_that_are_read_at_once`. The tester's case fails on 4d099a0; this test was not run against that
code.
