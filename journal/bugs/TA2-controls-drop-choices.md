# TA2. Shrinking removes the peers that a correct node needs after a `choose`

Status: fixed

Found by a tester of the core.

## How it showed

A scenario restarted a replica only if `choose` said so. The failure lost every other replica, and failed on the fix in 14 of 14 seeds.

## Cause

A control dropped choices as if they were faults, and so ran another branch of the scenario, which needed no peer.

## Fix

A control keeps the scenario's own choices. The tester suspected the same of `command_within` and of releases in any order, so it keeps moments and orders too. Deletion
may still take each towards its plainest value, since that is a run which the scenario could have had. A race that needs no fault of the strategy's now keeps its crowd.

## Test

`both_schedules_of_every_failure_fail_with_the_bug_and_neither_without_it` in `seedbed`'s `shrinking` has a chosen restart and two raced commands. No test has an order of release.
