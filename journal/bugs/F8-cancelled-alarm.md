# F8. A living worker forgot a failure that it had reported

Status: fixed

Found by the tester who checked clients' records.

## How it showed

A run failed on one machine only. Its worker woke from a pause, joined a leader that had just lost its majority, and was told to
cancel. The next leader never heard of the failure, and the sweep was green.

## Cause

A worker dropped a job's alarm when the job was cancelled or its report was confirmed. Nothing confirmed an alarm itself, and a
cancellation needs no quorum.

## Fix

An alarm has an id, and the worker keeps it until the leader answers `AlarmSaved`, which follows the quorum's answer. It no longer
belongs to its job, so a retry cannot replace it either. A drain waits for it. This changes the work protocol. See
[keeping-findings.md](../keeping-findings.md).

## Test

`an_alarm_is_kept_through_a_cancellation_and_a_drain_until_it_is_confirmed`. The seeded histories had missed this because their
driver forgot an alarm on a cancellation too. They now require that every alarm is confirmed and leaves its run not green. The
mutant `forgotten-alarm` undoes the fix. That test and the histories were both seen to fail with it, and CI runs both.
