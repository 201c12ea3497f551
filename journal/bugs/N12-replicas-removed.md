# N12. Shrinking removes the replicas that a correct node needs after a fault

Status: fixed

Found by a tester of the simulator's core.

## How it showed

One of four replicas was restarted, and had to fetch its value again. The failure shrank to that one node, which no code could pass.

## Cause

Silence was tried only without faults. Without its restart the node needs no peer, so every peer could go.

## Fix

Controls now keep a declared restart. That control fails, and with no passing control every node stays.

The same mistake held for a restart that the strategy makes, in two ways that the report did not have.

- With a `check`, the control passes and so does its silence. A result that has lost nodes is now tried in silence with its faults. Those get plain times first, since one that
  waits for a datagram would never happen. A silence begins at each fault as well, because a check may expect nothing of a node that never got the value.
- With a `wait` after `calm`, the failure counted as a failure to recover, and lost its nodes by design. The argument was that the strategy could restart every replica at once. It
  can, but a fix that passes all its seeds then fails its shrunk schedule for ever. That search now needs `allow_any_workload`.

It costs one survey of the result, and up to 11 attempts and one for each fault. If the nodes must be put back, deletion gets a second budget.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking`. Its first version could not show this bug: it configured the node with the
replicas that were present, so one always stayed. We noticed only because the old shrinker passed those seeds.
