# GV2. `--stop-after N` is green if the Nth failure is known and is the sweep's last result

Status: not a bug

**Found by** a tester of clients' records, a model, as a lead.

**Evidence.** `StateMachine::update` finishes a sweep only when no run and no audit is pending, and otherwise stops it, which gives 106. So in the green case the limit has left nothing out: the verdicts, audits and polishing are those of the same sweep without the option.
A sweep of one seed with a listed failure and `--stop-after 1 --audit 0` exits 0, with 1 of 1 runs judged. With 200 seeds it exits 106. The manual says only that the option ends the sweep.
