# AG2. One failover makes `--for 6s` take 43 s if the suite has short and long runs

Status: fixed

**Found by** the tester who checked clients' records, a model, in 0.4.0.

**How it showed.** Thirty runs of 2 ms were followed by runs of 3 s, on two slots. After a failover, 30 long ones ran in place of four.

**Cause.** Each run that ended admitted up to three more, whatever those cost. A new leader takes all that are admitted for started.

**Fix.** The advance is also bounded by the expected cost of the runs in it: three seconds of the fleet's time, where a run of unknown cost takes a whole slot's.
Such runs then need a write for each round, so the leader asks for more as they start, and not only at a tick. Letting the stored number fall was not chosen, since
a failover could still come before it fell.

**Test.** `a_failover_adds_one_long_run_for_each_slot_however_many_short_ones_have_just_ended`. It was written with the fix, and seen to fail with that switched off. The tester's case is right now.
