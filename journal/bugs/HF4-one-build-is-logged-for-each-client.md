# HF4. A build that several clients submitted at once went through the log once for each, and a fault schedule ran out of patience

Status: fixed

**Found by** a developer of the fleet, a model, in a run of `.ci/faults`.

**How it showed.** The schedule with links of 2 MiB/s stopped with `waited 60 s for new verdicts`, before any sweep was accepted. Run again, it needed 56 s, with and without the change that was being tested.
The canaries' build has grown from 105 to 135 MB since 0.4.0, so a little more would have failed it every time.

**Cause.** Its three submitters each learned that all the parts were missing, and each sent them all. The leader replicated every copy.

**Fix.** Writes of one part take turns, and a part that is stored by then is only sealed again. If it has expired in between, it is written whole. The schedule is unchanged, and needed 40 s at twice the load, when those on sound links needed 22 s.

**Test.** `parts_that_several_clients_send_at_once_go_through_the_log_once`, which was seen to fail with the fix switched off.
