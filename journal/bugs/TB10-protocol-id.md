# TB10. The tap could not read a network with its own protocol id

Status: fixed

**Found by** a tester of the clients.

**How it showed.** With the id `d5waku`, a sound node failed `reply-matches-request`.

**Cause.** The codec knew one id, by which it also told a right unmasking from a wrong one.

**Fix.** The tap takes the id from the first packet that its node sends, which the flag and the length of the authdata identify well enough.

**Test.** `the_tap_reads_a_network_with_its_own_protocol_id`. The tester's case fails on 4d099a0; this test was not run against that code.
