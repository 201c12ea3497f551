# DI6. A finished result is dropped during its twin

Status: fixed

**Found by** a tester of the fleet's records, a model. Class: false green.

**How it showed.** A copy passed with another hash, and was cancelled during its twin. The sweep exited 0, and 107 without `--against`.

**Cause.** The verdict waited for its twin, and a cancellation discarded it.

**Fix.** The worker sends a note of the verdict before the twin starts, and keeps it on its disk like an alarm. The note has the hash, and the digest of what followed a failure. The ledger compares it with the run's verdict, whichever comes first. See [the decision](../twins-on-a-fleet.md).

**Test.** `a_verdict_is_noted_before_its_twin_whose_cost_is_reported` and `the_note_before_a_twin_is_compared_with_the_verdict_even_if_no_report_follows`.

**Cost.** One small write to the worker's disk and one to the ledger, for each run that has a twin.
