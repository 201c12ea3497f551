# NE3. Two promises are demanded of runs that have no room for them

Status: open

**Found by** a tester, a model. Class: wrong failure, which more seeds cure.

| Run | Unmet | Cause |
| --- | --- | --- |
| `network` of `sigp-discv5`, with its list, `nodes=6 duration=10s` and `--seeds 1..8` | "a ping leads to the peer's newer record" | `demands.rs` gives room to every run of at most 16 nodes, but only a seed that is a multiple of 8 has the lull |
| The reference node with bad peers, `nodes=16 duration=10s` and `--seeds 1..8` | "a node keeps checking on its peers" | Probably: the demand reckons a round from the number of nodes, and the check from the table, which holds a bad peer's identities too |

No case: they were seen at f132279c, and not tried after the kit's later changes.
