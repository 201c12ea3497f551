# G9. Idle builds that were killed used up a run's tries

Status: fixed

Found by the tester of suspected losses.

## How it showed

The idle build of each of three workers was killed. The next run closed as inconclusive without ever beginning.

## Cause

A runner used its kept process without asking whether it lived.

## Fix

It asks, for both of its processes, and starts another. That is one system call for each attempt.

## Test

`a_build_that_was_killed_while_idle_costs_the_next_run_nothing`.
