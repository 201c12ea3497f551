# AQ10. A few hundred idle connections, with no key, shut clients out

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** With 1,024 open files and 600 silent connections, `sweeps` exited 1 after 10 s, and the coordinator logged no
warning.

**Cause.** Once all places for handshakes were taken, nobody was accepted until one had run for 10 s.

**Fix.** When all are taken and another caller waits, one makes way that has not sent its TLS hello within 50 ms, or not finished
within 1 s. The coordinator warns. Closing the oldest at once was not chosen: a thousand workers that call together would then push
each other out. A flood that keeps opening connections faster than this is a matter for a firewall.

**Test.** `connections_that_never_finish_their_handshakes_keep_no_caller_out`, which failed before.
