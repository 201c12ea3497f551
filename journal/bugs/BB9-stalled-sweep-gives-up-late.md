# BB9. A sweep whose own coordinators hung gave up after 180 s, and said that it was 45

Status: fixed

Found by a tester of the clients and connectors.

## How it showed

Two of a local sweep's three coordinators were paused.

## Cause

Each poll counted as 1 s, though it also waited 3 s for an answer.

## Fix

A poll counts for as long as it took, up to 5 s. It costs nothing.

## Test

`a_stall_is_timed_with_the_waits_for_coordinators_that_do_not_answer`.
