# AQ7. A coordinator behind 5 Mbit/s does not rejoin after a sweep with a large plan

Status: fixed

**Found by** a tester of suspected losses in the fleet.

**How it showed.** After 90 s it still said `checking its disk`.

**Cause.** A copy had 10 s, however steadily it arrived.

**Fix.** That of [AI2](AI2-narrow-link-stops-all-writes.md).

**Test.** `a_coordinator_rejoins_although_one_entry_takes_long_to_copy`, which failed before.
