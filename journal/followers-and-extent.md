# Followers, and the extent of a run

A list of known failures can be trusted only if a verdict says everything that went wrong, and what was not looked at. Version 3 of the files adds both.

## Followers

Every distinct failure of a run is replayed and listed. Shrinking all of them would cost too much, and most are only damage, so one that is not shrunk free of
earlier failures is marked as a follower. No run sees the list, so a verdict still depends on its own run alone.

A group's id includes the fault that its shrunk schedule needs. A follower's schedule also has the faults of the failures before it, so its need is not known,
and any of its signature's ids covers it. Ids that users have listed therefore keep working. Damage takes many forms: a prototype on the `discv5` crate at 50
nodes met 21 signatures in 552 runs, but only 11 pairs of check and cause. So a follower also has a wide id, of its check and cause, which never covers a
failure that stands alone.

No design can tell damage from a second bug with the same trigger. Listing a follower hides both.

## Extent

| Extent | Meaning | With known failures only |
| --- | --- | --- |
| Whole | The scenario returned | Green |
| Ended by a failure | A missed wait, a failed `check`, an escape. No run with that failure gets further | Green |
| Cut short | A hang, a death, a livelock, 64 failures, a later failure that cannot be replayed, an incomplete search | 106 |
| Unknown | An earlier release stored it | 106 |

Unknown is the default, so code that forgets to say gives `inconclusive`. Builds of 0.2.0 say nothing, but their limits are known: if such a build went on
after its last failure, and stopped short of 64 failures and 500,000 further entries, it reached its end. That keeps most old builds green.

The limit of 500,000 entries is gone. It cut 35 of 120 failing runs of one defect at 50 nodes, so marking the cut would have made those nights inconclusive for
good. A far higher limit was considered, for a network that never falls quiet after a failure. The bounds of `no-runaway` already end those.

## Former names

A failure that a release renames carries its former check and cause beside it, and says whether the former id still covers it. They are not fields of
`Failure`, because users build that type for `Review::fail_with`, and a new field would stop their code from compiling.
