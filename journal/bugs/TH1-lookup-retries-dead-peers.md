# TH1. A lookup that spends all its time on the same dead peers passes, since K25's fix

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** A node that asks failed candidates again without end passed 16 of 16 seeds. Release 0.2.0 caught it in seed 0.

**Cause.** The new excuse for a lookup whose time ran out does not ask whether dead nodes account for that time. Since C9, nothing else
bounds the requests to a silent peer.

**Fix.** A lookup is not excused if it asked one peer in vain over six times. That allows three distances, each asked twice. A reviewer pointed out that a tap counts a request for
every lookup that may have made it, so the limit holds only for a node that reports its own. For a tapped node this remains one of K50's blind spots.

**Test.** `a_lookup_that_spent_its_time_on_one_dead_node_counts`. The tester's broken node is now caught, and the correct one passes its 16 seeds.
