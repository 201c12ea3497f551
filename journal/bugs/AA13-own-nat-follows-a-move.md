# AA13. A node's own NAT keeps its mappings after the node moves

Status: fixed

**Found by** a reader of the project's journal, a model.

**How it showed.** A node moved and sent nothing. Its old public port reached it in 20 of 20 runs.

**Cause.** The fix of [YD4](YD4-mapping-follows-a-move.md) was confined to homes, so that stored failures would replay. Those replay with their own build anyway.

**Fix.** Every NAT forgets a node that gets another address.

**Test.** `no_mapping_of_a_nodes_own_nat_follows_it_to_another_address`.
