# S2. A search rules out orders because it misjudges a deadline

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

Eight scenarios with no fault had complete searches that passed, while `guided` failed 20 to 86 of 100 seeds. They had two equal deadlines,
`run_until`, a deadline shared by two waits, a declared step, a late release, a second `lasting` rule, a NAT, and a closed port.

## Cause

The recorder guessed from one attempt what each deadline counts from, and saw no event at all for a mapping's end. A wrong guess rules an order out,
so no attempt was made that could have corrected it.

## Fix

[A separate entry](../deadlines-in-a-search.md) has the design. Releases, delayed datagrams and restarts now say what they count from, and what they
must follow. The ends of mappings and of disk faults are events. Times that the user's code gives list every anchor that they could have, and attempts
tell those apart. The news of a closed port is a gap, since no decision can set its latency. So seven of the eight now fail, and the last is
inconclusive.

## Test

`deadlines.rs`, `gaps.rs` and `scripts.rs` in `crates/seedbed/tests/exhaustive`.
