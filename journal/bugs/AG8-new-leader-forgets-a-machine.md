# AG8. A new leader forgot the machine that audits were waiting for

Status: fixed

Found by the tester who checked clients' records.

## How it showed

A busy second machine died together with the leader. Audits that had waited for it matched on their runs' own machine, and the
sweep exited 0.

## Cause

The ledger named a machine only in its results. That one had been connected was kept in the leader's memory.

## Fix

A sweep stores the names of two workers on different machines that were connected while it was open. That is two small commands
for each sweep, in data format 5.

## Test

`a_new_leader_knows_of_a_machine_that_was_only_connected`.
