# AS3. A sync or a latency without end was called a divergence

Status: fixed

**Found by** a tester of windows, extreme times and replay.

**How it showed.** With `Links { sync: Duration::MAX, .. }`, 40 of 40 runs of a deterministic node were `diverged`.

**Cause.** `guided` overflowed when it added such times, and a replay has no strategy to panic.

**Fix.** A latency or a sync of over ten years rejects the run. That is the longest fault too.

**Test.** `what_cannot_be_endless_is_refused` in `seedbed-sim`, which failed before the fix.
