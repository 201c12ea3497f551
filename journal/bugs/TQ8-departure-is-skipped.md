# TQ8. A declared departure was dropped if a strategy's restart had the node down

Status: fixed

**Found by** a tester of scenarios.

**How it showed.** A scenario declared that a node leaves at 5 s, and later checked that it was silent. With `restart` allowed, 6 of 50 runs of a correct node failed.

**Cause.** Every step's restart passed over a node that was down. The strategy's own boot then brought the node back. A declared wipe, move or long downtime was lost in the same way.

**Fix.** A declared restart takes the place of a strategy's outage: it cancels that boot, wipes or moves as it says, and counts its own downtime from its own time. It still passes over a node that the scenario itself has down, so
a short declared restart does not end a long one. After `allow_any_workload` nothing changes, since such a scenario promises to hold without any of its steps. So the stock scenario keeps its logs.

A declared pause or prompt still passes over a node that is down, as the manual says.

**Test.** `a_declared_restart_takes_effect_although_a_strategy_has_its_node_down` in `tests/sim/kept_promises.rs` of `seedbed-sim`, which fails without the fix. The model of scenarios has the same rule.
