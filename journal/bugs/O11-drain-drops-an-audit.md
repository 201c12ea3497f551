# O11. A drained worker dropped the result of its audit

Status: fixed

Found by the tester of the operator's tools.

## How it showed

An auditor that got SIGTERM finished its early audit and exited 0. The result never arrived, and a run that differed between
machines was green.

## Cause

An early result was confirmed only after its run's verdict, so it counted for nothing in the worker's window, and a drain did not
wait for it.

## Fix

The ledger stores an early result at once, and compares it with the verdict whichever comes first. It is then confirmed like any
report, and the worker's special case is gone. Making the drain wait for the verdict was rejected: draining a whole fleet would
never end if the run had been given back. It costs one small write for each early audit, and saves uploading the trace of one that
differs.

## Test

`a_draining_worker_waits_for_the_confirmation_of_an_early_audit` and
`an_early_audit_is_confirmed_before_its_run_ends_and_outlives_its_worker_and_its_leader`. The mutant `hasty-drain` undoes the fix. The first test and the histories
were both seen to fail with it, and CI runs both.
