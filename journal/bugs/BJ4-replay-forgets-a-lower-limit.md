# BJ4. The printed `replay` of a run that exceeded a lowered limit passed

Status: fixed

**Found by** a tester of the clients, a model.

**How it showed.** `run --memory-limit 100` was inconclusive for a node that holds 300 MiB, and the printed command exited 0.

**Cause.** That of AP8: a file held only raised limits.

**Fix.** That of AP8.

**Test.** `an_inconclusive_run_is_replayed_with_its_lower_limit`.
