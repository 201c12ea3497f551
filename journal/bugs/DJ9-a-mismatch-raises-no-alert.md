# DJ9. A mismatch that ends its sweep raises no alert

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** With `--stop-after`, a sweep exited 107 and `seedbed_audits_total{finding="mismatch"}` did not rise.

**Cause.** Only the last step of the search for the first event was counted. The ledger finds most mismatches by itself.

**Fix.** Once a second the leader reads the totals of the sweeps that workers have spoken of in the last minute, and counts what is new.

**Test.** `a_mismatch_is_counted_once_though_its_sweep_has_ended`.

**Cost.** As with its other counters, a leader that dies takes its last second along.
