# YC2: A burst of a thousand sweeps idles the fleet

Status: fixed

**Found by** submitting 2,000 small sweeps in 30 s, beside a night on 80 slots of `benches/crowd`.

**How it showed.** From about 900 open sweeps on, the leader fell behind. Reports waited up to 15 s, and for much of that time no slot was busy. With 300 sweeps
the longest wait was 0.2 s.

**Cause.** Each submission, cancellation and deletion made the leader read every open sweep, search a list of them for each, and tick. Reports queued behind those events.

**Fix.** The event names its sweep, and only that one is read. Sweeps that open together share one tick. All are still read once a second.
In the same burst the longest wait is now 0.2 s, and every slot stays busy. About 1,800 attempts are still stopped to make way, nearly one for each newcomer.

**Test.** `a_change_to_one_sweep_reads_no_other_and_the_rest_follow_within_a_second`.
