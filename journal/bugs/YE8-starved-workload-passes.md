# YE8. A scenario that starves its workload can pass for a fix

Status: fixed

**Found by** a tester who edited scenarios and left their bugs alone.

**How it shows.** A scripted restart becomes a crash, so the node with the bug never hears anything again, and `--adapt` passes. The tester also saw passes after
an added partition or crash, a removed option of a `choose`, and a wait inserted before an unnamed one whose deadline was raised. By reading, a gate that was
deleted is not missed for a failure of 0.3.0.

**Cause.** `fix/exposure.rs` listed what a scenario must not lose. These edits lose nothing on that list, and fresh runs of the edited scenario rightly pass.

**Fix.** The list is gone. A fix is confirmed only if the scenario has [the same source and makes the same calls](../rediscovery.md#the-same-test).

**Tests.** `rediscovery::a_scenario_that_starves_its_workload_confirms_no_fix` and `rediscovery::a_scenario_with_other_source_is_stale_until_it_is_confirmed`.
