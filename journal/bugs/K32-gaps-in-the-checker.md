# K32. The fault tests' checker and episodes had gaps

Status: fixed

Found by a reading of the project's own journal and manual.

## How it showed

It was only read. The checker ignored `search` and `measurement` lines, replayed only a first failure, required no audit, and took
any client that died of a signal for one that it had killed. No episode retired, backed up, drained, cancelled or deleted.

## Cause

Each was added to the product after the checker.

## Fix

The checker now judges all four. The new faults are *operations*, in schedules of their own, so the seeds of the episodes play as
before: draining, retirement, a backup, cancelling and deleting, a blocked and a full log, and a low and a hung disk.

The suite that CI plays has no search, measurement or later failure, so those checks are reached only by the doctored histories
and by other suites. Its runs are deterministic, so lost alarms are left to the seeded histories.

## Test

Four new tests in `doctored.rs`, and `.ci/faults`.
