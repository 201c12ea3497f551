# DH1. A slow node owed no answer

Status: fixed

**Found by** a tester, a model. Class: wrong pass.

**How it showed.** With 1 µs of work for each datagram, a node that never sent the last part of an answer passed 16 of 16 seeds.

**Cause.** The kit took work for a pause, which may cut a turn short, and dropped the debt. It also skipped what reached a busy thread.

**Fix.** Work is a disturbance of its own, which stops deadlines and drops no debt. See [the decision](../what-work-excuses.md).

**Test.** `work_excuses_no_ignored_datagram` fails without the fix. `a_timer_may_overtake_a_reply_that_waits_for_a_busy_thread` holds the other side.
