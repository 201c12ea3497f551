# K7. A panic that needs no fault loses the peers that its assertion counts

Status: fixed

The journal admitted it, and a reader of the journal made the case.

## How it showed

A node asserted that three of five peers had answered. The failure shrank to one node, and the fix panicked there too.

## Cause

A panic that needed no fault got every pass, on the belief that no node should panic for want of company.

## Fix

Such a panic is treated like any other failure whose control fails, and keeps its nodes. Trying silence and removing nodes if that causes no panic was rejected on paper: an assertion in
a datagram's handler is never reached in silence. Escapes and deadlocks still get every pass, since they are faults whoever is present.

A panic at boot among 500 nodes now keeps all 500, unless the scenario allows any workload. The stock scenario does.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking`, by its bug `LosesQuorum`.
