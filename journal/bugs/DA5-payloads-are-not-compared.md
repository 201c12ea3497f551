# DA5. Twin runs compare no payload

Status: fixed

**Found by** a reader of the journal, a model. Class: false green.

**How it showed.** An edit that only changed what a datagram holds was green, unless a node reported that.

**Cause.** Payloads hold nonces, so they were left out. So was all after the millionth event, which is DK2.

**Fix.** [The new comparison](../twin-runs-need-evidence.md) has a digest of each payload, as a leaf at its sender.

**Test.** `no_mutation_is_green_if_both_builds_draw_the_same`, which fails on the old comparison, and `another_payload_is_a_difference_that_hides_nothing_behind_it`.

**Cost.** An edit of a payload needs an entry for each kind of datagram, and so do most redraws in nodes that encrypt.
