# XE4: A stream of small sweeps starves another sweep

Status: fixed

**Found by** an audit of the fleet's promises.

**How it showed.** On three workers of one slot, 80 small sweeps arrived in 45 s beside three endless runs. The three were stopped within 7 s, and none
started again. With the fix they are stopped as before, and one is back at once and runs for the remaining 37 s, which is that sweep's share.

The audit's own sign of it was false. It waited for a run to use 3 s of *user* time, but its run spins on `pause`, which the seal traps, so 96% of its time is the
kernel's. That wait failed with the fix too, while all three runs went on undisturbed.

**Cause.** Reading the dispatcher gave four ways to starve a sweep.

| Way | Fix |
| --- | --- |
| A sweep had runs stopped only once, but each newcomer could stop the same run again, and one of unknown cost was never far enough along to spare | No job is stopped twice |
| Sweeps that held nothing were served in the order of their ids, so with more sweeps than slots a high id was passed for ever | Equals take turns, and a newcomer joins at the back |
| A queue does not advance while a spare slot is in use. A sweep with only queued leases looked well served, so newcomers refilled the spare slots | Spare slots go by running attempts alone |
| A run that fits only in an ordinary slot never got one, since a run in a spare slot became long and was shared in its turn | Those behind such a sweep may share only with runs that it found there |

Workers are also reserved for memory in the order of waiting, where it was that of the ids.

**Test.** `every_sweep_gets_its_next_verdict_within_a_round_however_many_others_come` replaces each sweep that ends with another, on 150 seeded fleets.
`a_stream_of_small_sweeps_stops_no_long_run_twice` and `a_sweep_is_not_passed_for_ever_by_sweeps_with_lower_ids` tell the first two ways, and
`a_sweep_is_not_kept_out_by_runs_that_pass_the_spare_slot_on` the others. Undoing any one of the five changes fails one of these tests.
