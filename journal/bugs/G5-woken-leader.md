# G5. A leader that woke from a pause confirmed a mismatch and stored nothing

Status: fixed

Found by the tester of suspected losses.

## How it showed

An auditor joined a deposed leader that had never heard of its sweep, and was told to forget its report. The sweep ended with no
mismatch.

## Cause

The leader took a sweep that its own copy lacked for a deleted one. It also confirmed early results and unfinished audits from
memory alone.

## Fix

Such a report waits for `Probe`, a command that changes nothing but needs a quorum. Confirming only sweeps with a tombstone was
the other choice, and would leave workers holding reports for ever after a restore. Early results (O11) and unfinished audits (G3)
are now written. The one report that is still confirmed without a write is a pass that another worker's alarm contradicts, and
dropping a pass hides nothing.

## Test

`only_a_quorum_can_say_that_a_reports_sweep_does_not_exist`. The seeded histories check that a confirmed mismatch is stored.
