# S11. `--wall-limit` does not stop a search

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

With 16 idle nodes that tick together and a limit of 2 s, there was no verdict in 30 s.

## Cause

The clock was read only between batches, and finding one batch can visit millions of prefixes.

## Fix

It is read at every branch and before every attempt. A cancellation is noticed at every branch too.

## Test

`verdicts::a_limit_on_host_time_stops_a_search_between_two_attempts` in `crates/seedbed/tests/exhaustive`.
