# ZF1. A new leader abandoned audits after 5 s

Status: fixed

**Found by** reading [YA5](YA5-restart-abandons-audits.md)'s fix. The seeded histories missed it, because they accepted any abandoned audit on a run's own machine.

**How it showed.** If one of two machines was away across an election, a correct sweep exited 106 after 5 s, and not after 65 s.

**Cause.** A leader waited only for machines that it had seen go.

**Fix.** When a match on the run's own machine is about to be abandoned because the ledger names another machine, the audit is queued again, and waits until 65 s after the election or the last departure.

**Tests.** `a_match_on_the_runs_own_machine_does_not_count_if_the_sweep_has_had_another`. `every_history_keeps_the_promises` accepts an abandoned audit only if it died on three tries, or if a minute has passed and no other machine has a worker.
