# AQ1. A refused pass that was sent again left its run with no verdict

Status: fixed

Found by a tester of suspected losses and holes.

## How it showed

A pass after an alarm was resent in a new session while syncs were slow. The sweep never ended.

## Cause

A worker ignores a lease on a job whose result it still holds. The first copy of the report had the job leased again before the
second was confirmed.

## Fix

With each confirmation the leader sends that worker's lease on the job again, if it has one. That covers every way in which the
two can cross, and costs nothing otherwise.

## Test

`a_lease_that_a_worker_ignored_for_its_unconfirmed_report_comes_again`.
