# BC1. A pass that came between an alarm and its known failure was forgotten

Status: fixed

Found by a tester of the fleet.

## How it showed

A run had a listed panic on one machine, and passed on another. The pass arrived while the first machine was still replaying. The
sweep exited 0.

## Cause

Such a pass was discarded or refused, since the coming verdict would be red. A known failure is not. A local run's tries had the
same gap.

## Fix

The leader stores such a pass beside the run before it confirms it, and the ledger compares it with the verdict. That sweep now
exits 107, whether or not the failure is listed. A local run that has both passed and failed is `inconclusive` if its failures are
all listed. It costs one command for each such pass.

## Test

`a_pass_between_an_alarm_and_its_failure_is_a_mismatch` and `no_known_failure_is_admitted_after_a_pass`.
