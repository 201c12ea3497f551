# F2. Servers ended when a line of the log could not be written

Status: fixed

Found by the tester who checked clients' records.

## How it showed

With the log on a full disk or a closed pipe, coordinators aborted, also at their start, and workers exited 101.

## Cause

The subscriber reports a failed write with `eprintln!`, which panics.

## Fix

Lines go through a bounded queue to a thread of their own, which counts those that it drops or cannot write. A panic's message
takes the same way and waits at most 1 s, so a blocked log cannot keep a broken leader alive. `tracing-appender` was not used,
because its guard prints when it cannot flush. The cost is that `kill -9` can lose the last few lines.

## Test

`a_log_that_cannot_be_written_stops_neither_a_coordinator_nor_a_worker`.
