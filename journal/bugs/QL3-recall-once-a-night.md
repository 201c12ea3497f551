# QL3. The correct reference node missed its recall once in a night

Status: fixed

**How it showed.** In one of 60,000 runs, a batch of lookups returned 92 of the 128 closest nodes, against a promise of 75%. That was `network --seed 38183 --set nodes=445`, after 120 virtual seconds.

**Cause.** The node was at fault. Of the 111 nodes in one quarter of the ids, 17 had found only each other when they joined under faults. At the end, 96 s after the last fault, none of the other 94 held any of them.
Two lookups entered that group, and returned 3 and 1 of their 16. A third returned 10: none of the nodes that it found held any of the other six. A fourth returned 14.

Refreshes did not mend it. A lookup of the node's own id began with its 16 closest peers, which were the rest of the group, and ended when they had answered.
Yet each of the 17 had peers in the other half of the ids that knew some of the 94.

**Fix.** A refresh of the node's own id starts from three random peers of the other half, follows them as far as they lead, and only then adds the closest of its table.
A node with under 16 live peers in its own half asks the other anyway, and acts as before. The check and the promise are unchanged.

| | Before | After |
| --- | --- | --- |
| Those three lookups, of 16 each | 3, 1, 10 | 16, 16, 16 |
| Nodes that hold at most 8 of their 16 closest when that run ends, of 425 | 37 | 1 |
| Datagrams in seeds 0..300, `nodes=50..91` | 43,051,360 | 43,564,743 (+1.2%) |
| Datagrams in seeds 38160..38200, `nodes=250..501` | 28,216,456 | 28,476,669 (+0.9%) |

Such a group can still form, and lasts until a refresh finds a way out. So a batch that comes right after the faults could still meet one. No whole night has been run with the fix.

**Not tried.** Asking the bootnodes at each refresh would load them in proportion to the network, and here one of the two held nobody of that quarter.

**Test.** `a_refresh_finds_a_neighbour_that_only_a_far_peer_knows`.
