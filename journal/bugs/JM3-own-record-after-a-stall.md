# JM3. A stall excused an answer that lacked the node's own record

Status: fixed

**How it showed.** A node with that bug passed 300 of 300 runs. The fix of [JD3](JD3-false-alarms-under-preemption.md) had skipped the whole rule.

**Fix.** After a stall the answer must hold some record of the node. How old that may be is not judged.

**Test.** `a_stall_does_not_excuse_leaving_the_own_record_out`.
