# MC1. The report advises a `sometimes_if_reached` that changes nothing

Status: fixed

**Found by** a model that used 0.5.0 as a newcomer.

**How it showed.** A node that sends no datagram is red for `datagram-fits`. The report printed a waiver to add, and printed it again once it was added.

**Cause.** A waiver removed only the attribute's own demands, but was advised for every unmet name: those of the kit and of `reset_connections`, and a `sometimes` that runs reach and find false.

**Fix.** A waiver covers any name that had no occasion to hold, whoever demands it. Each run says which names those are, and the report advises a waiver only if every run that had the name said so.
For the rest it advises listing the id. Letting a waiver cover a `sometimes` that is reached and false was rejected, since scenarios that have one would turn green in silence.

**Test.** `a_waiver_is_advised_exactly_where_it_works_and_listing_the_id_works_for_the_rest`.
