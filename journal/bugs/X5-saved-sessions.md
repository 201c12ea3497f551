# X5. `nonce-unique` could not see across a restart through the tap

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** A node that saved its key and counted its nonces from zero passed 5 of 5 runs.

**Cause.** Each boot's tap began with no keys, and took what it could not read for an opener.

**Fix.** The tap writes each pair's keys to `seedbed::notebook`, which lasts for the run and is not on the node's disk. An earlier boot's
session counts once the node sends with it. Two other designs were dropped. The peer's tap could report what it decrypts, but the peer may
have no tap. Equal nonces alone prove nothing, since the keys may differ. It costs up to 512 bytes for each pair.

**Test.** `a_nonce_of_an_earlier_boot_is_caught_through_the_tap` and `the_tap_reads_a_saved_session`. The tester's case fails on 4d099a0;
this test was not run against that code.
