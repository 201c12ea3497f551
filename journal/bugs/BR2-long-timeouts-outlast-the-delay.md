# BR2. After a spell of delay, failovers stayed several times longer

Status: fixed

**Found by** a tester of the fleet, a model. It came with a fix of UG5, and was in no release.

**How it showed.** A minute after a round trip of 1.2 s had ended, a failover took 5.8 s in place of 1.1.

**Cause.** The timeouts only ever grew.

**Fix.** They are also set again when every peer that answers would do with two thirds of them. That needs no rejoining since [BR1](BR1-spell-of-delay-takes-every-vote.md).

**Test.** That of BR1, whose second half was not seen to fail by itself. The tester's case is right now.
