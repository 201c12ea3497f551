# N7. Every owed response was tried at every event

Status: fixed

Found by a tester.

## How it showed

With the manual's `after_each` and 500 nodes, about 1,400 responses were owed at a time. One virtual second took 6 s, and the run was `inconclusive`.

## Cause

`sim/responses.rs` tried every owed response at every event, and each trigger and response subscribed the monitor anew to the interests of all of
them.

## Fix

Owed responses are indexed by their interests, so an event is tried only on those that it may be.

## Test

`an_event_is_tried_only_on_the_responses_that_it_may_be` in `tests/sim/growth.rs` of `seedbed-sim` counts the calls of a guard. It was written with
the fix, and not seen to fail without it.
