# LA5: After a wrong address, a retired coordinator makes a peer rejoin again and again

Status: fixed

**Found by** the model's new walks with wrong addresses ([K60](K60-walks-left-a-case-out.md)), at seed 872 of five coordinators, and in about one walk of
2,000 with three. It was not staged on real coordinators.

**How it showed.** A coordinator had trusted a replaced process, and its file was mended while the right one was retired. Each roll call
from the right one made it rejoin, so the retired one was never taken back. Nothing was lost.

**Cause.** Meeting a stranger starts a rejoin, and only a call during that rejoin moved the trust. But the rejoin skips a retired peer. On real
coordinators a call may get through by luck, and until then a voter drops out twice a second.

**Fix.** The stranger is trusted as soon as Raft has stopped, as it would be on any call at that time. The rejoin compares it with the peers' trust,
and for a skipped one the leader does before it promotes it. Forgetting the old process at once would be simpler, but the next call
would then trust the stranger while Raft still ran.

**Test.** `a_stranger_makes_a_coordinator_rejoin_only_once_even_if_that_skips_it`, which was not seen to fail, and
`the_rule_holds_when_files_lead_to_replaced_processes`, which was.
