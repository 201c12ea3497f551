# BF5. A node that does nothing is confirmed as the fix of a bug that showed in every run

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** It is stale if fresh runs "lack another check, a `sometimes`, an event or a kind of datagram that came with the failure" (`failures.md`). This is what is left of AE1. `internals/verdicts.md` has the narrower rule, and `limits.md` does not.

**How it showed.** A node emitted `Asked` and a right `Answered`, and then always a wrong one, under `never`. Edited to ignore every command, it emitted nothing at all.
`--adapt` and `--bisect` said PASS, the kept regression was green, and `compare` said `GONE`. Every time.

**Control.** If the same bug shows in a quarter of the runs, the same edit gives 106.

**Cause.** With no passing run, `harmless_outputs` (`seedbed-runner/src/fix/occasions.rs`) demands no event, though those before the failure in the stored schedule did no harm.

Class: wrong pass. Trigger: the measurement's runs all fail, as for any bug that needs no luck. It stops after five.

**Fix.** With no passing run, the events before the one that the failure quotes count as harmless. If it quotes none, any event may have been the offence, and dropping them is XA1.

**Test.** `false_fixes::a_node_that_leaves_its_check_nothing_to_judge_is_not_fixed`.
