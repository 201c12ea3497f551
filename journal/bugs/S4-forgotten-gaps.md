# S4. A search forgets what it could not vary

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

Four searches were complete and passed: with a lossy link or a choice of 65,536 options before `search_within`, with `damage` allowed while no time
passed, and with a misdelivered copy of a held datagram.

## Cause

The first part threw away the gaps from before it. Allowed faults were looked at only when time passed. And a copy counted as a gate's only if it
matched a gate's pattern itself.

## Fix

Those gaps are collected when the attempt ends. Faults are also looked at where they would strike, which is at a send, and for `preempt` at a turn.
Any arrival in a searched part whose latency the recorder was not told of is a gap, whatever made it.

## Test

`gaps::what_a_search_cannot_vary_is_a_gap` in `crates/seedbed/tests/exhaustive`.
