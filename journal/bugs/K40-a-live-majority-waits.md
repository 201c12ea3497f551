# K40: A live majority stops serving after a restart

Status: limit

**Found by** a reading of the project's own journal and manual.

**How it showed.** One coordinator of three was killed, and another restarted 3 s later. Nobody led until the dead one was back. Five stalled when two were down and a third restarted, and
when all restarted beside a dead one. Two replacements of five both waited for an operator, while the other three served.

**Cause.** A coordinator that starts cannot tell whether its disk is an old copy, and the dead ones may hold the only other copies of
a verdict.

**Fixed.** Of five, a coordinator [rejoins from three peers that run](../running-majority.md), on any disk. So two can be replaced at once, and a restart beside a dead one does not wait.

**The limit.** Where the peers that keep running are no majority, it still waits. That costs time, and no answer. We modelled a mark in memory that would let a restarted process go on.
As proposed it loses a verdict in 9 steps, and with witnesses in 13, so it was not built. The same entry shows why no rule can serve when all restart beside a dead one.

Retirement had let three restart in turn once the dead one had been silent for 20 s. It lost verdicts (DA1), and is [gone](../replaced-processes.md#why-retirement-is-gone). For the same reason it cannot bring back what five had under 0.5.0,
where two could restart at once beside a retired one: the peers that ran were no majority, and could all be replaced processes.

**Test.** `ledger::tests::running`, and the episodes `lost-zone` and `restart-beside-one-down`. `a_silent_peer_must_not_be_skipped` and `two_running_peers_may_both_lack_a_verdict` show the loss that the wait
prevents. The expected failure is `ledger/restart-beside-a-dead-peer.py`.
