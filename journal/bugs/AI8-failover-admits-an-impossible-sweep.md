# AI8. A failover let in a sweep that no worker could run

Status: fixed

Found by a tester of the ledger and its store.

## How it showed

A table's `memory_limit` exceeded the only worker's memory. Submitted during a failover, its sweep was accepted and never ended.

## Cause

The checks of memory and of glibc pass if no worker is known, and a term begins with none.

## Fix

If the cluster has ever had a worker, a submission in a term's first 5 s waits for one to join. A fleet that has none still
accepts the sweep, since its workers may be about to start, and the client warns if they are too small.

## Test

`a_new_leader_waits_for_its_workers_before_it_finds_them_fit`.
