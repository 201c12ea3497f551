# W4. A search takes the worker's own memory, with no limit

Status: fixed

Found by a tester of dispatch and workers.

## How it showed

With `--memory-limit 64`, a worker held 5 GiB for one search and was still growing.

## Cause

A search's state lives in the runner's process, and nothing counted it.

## Fix

The search estimates what it keeps from the numbers of its items, and is cut short at the run's memory limit. It does not ask the allocator, so the
verdict is the same on every machine.

## Test

`verdicts::a_search_is_cut_short_at_its_memory_limit` in `crates/seedbed/tests/exhaustive`.
