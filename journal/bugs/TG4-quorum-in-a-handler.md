# TG4. A shrunk schedule fails on the fix, if a handler asserts a quorum after a restart

Status: fixed

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** The failure shrank from 7 nodes to 2, and all 11 schedules failed on the fix, which passes 200 seeds. With the peers from
`start`, all pass.

**Cause.** K7's controls have no restart, so they pass with any nodes. Silence loses the datagram whose handler asserts, so it passes too.

**Fix.** A missing node takes datagrams away, and so does a restart, a pause, a partition or a loss. If a result still fails with only such faults, its nodes are put back. A delay counts
as one if losing that datagram fails too, so a control may now drop where the scenario allows no loss. We had missed that at first, and the test's `delay` row showed it.

| Rejected on paper | Why |
| --- | --- |
| Silence only the nodes that are to go | That is the shrunk schedule itself, which always fails |
| Let the failing datagram and its causes through the silence | A handler that needs two datagrams escapes it, and a duplicate does not |
| Keep only the peers that the node asked | The bug may be that it asks nobody |

It costs one attempt. A failure that needs only restarts or losses now keeps its crowd, unless its scenario calls `allow_any_workload`, as the stock one does. One assumption is left: correct code
does not begin to need its peers because of a duplicate, a forgery, or a datagram that must arrive late.

**Test.** `quorum::a_failure_that_needs_only_losses_keeps_the_peers_that_its_fix_needs` in `seedbed`'s `shrinking`, with two bugs and three faults. It fails without the fix.
