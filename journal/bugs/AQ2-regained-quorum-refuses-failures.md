# AQ2. A leader that regained its quorum as `--for` ended started more runs, and refused their failures

Status: fixed

Found by a tester of suspected losses and holes.

## How it showed

The leader was cut off for 5 s just as a sweep's time ended. It then leased two or three more runs. They failed, the ledger
refused their verdicts, and the sweep exited 0.

## Cause

A leader that regains its quorum wins no election, so Raft appends nothing that its first read must wait for. That read missed its
own last `Admit`, which was in the log but not committed. Any other write of its last term could be missed in the same way.

## Fix

A term begins with an empty write, and reads behind that. The term before it first waits until none of its own writes can still
reach the log. Fencing only `Admit` was the other choice, but would have left the other writes. A failover takes one more sync.

## Test

`a_term_begins_behind_every_write_that_is_in_the_log`. It shows the barrier, and not the race, which needs a cut within
milliseconds.
