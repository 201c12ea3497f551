# DK2. A change after the millionth event is green

Status: fixed

**Found by** a tester of the clients at their limits, a model. Class: false green.

**How it showed.** One more datagram in each round, from round 110,000 of 250,000, gave exit status 0 and "0 differed".

**Cause.** Both logs were held in memory, so only their first million entries were asked for.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) reads both as streams, to their ends.

**Test.** `a_difference_after_a_million_events_is_seen_and_a_redraw_hides_none_of_them`, which fails on the old comparison.
