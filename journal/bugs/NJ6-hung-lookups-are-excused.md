# NJ6. Lookups that hung until their timeout were left out of `lookup-recall`

Status: open

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** Nine lookups in ten ended empty just before their deadline, and the node passed, even with no dead node. It did not report its lookups' requests.

**Cause.** Without those reports, any lookup that used all its time was taken to have spent it on dead nodes.

| Option | Result |
| --- | --- |
| Excuse it if any node was dead | Not built. Most runs have one |
| Excuse it if its node sent anything to a dead one | Not built. One ping of its upkeep would excuse a whole lookup |
| **Excuse it if such datagrams can explain half its time** | Chosen. Each explains at most `request_deadline`. A peer also need not answer if it is foreign or disturbed, or if any node has defences |

**Test.** `a_lookup_whose_requests_are_unseen_is_excused_only_while_its_node_keeps_calling_the_dead`.

**Left to try.** Narrow that to the peers that have defences.
