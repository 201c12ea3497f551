# K2. A search says "complete" and passes a bug that sampling finds

Status: fixed

Found by a reader of the manual, which admitted it.

## How it showed

A tokio node's timer was hidden behind an unrelated earlier one, and the search ended after one attempt. And a search tore no write, and did not say
so. `guided` failed 25 and 13 of 100 seeds.

## Cause

A timer counted from the turn in which it first showed. A crash offered only whole writes.

## Fix

A timer may count from any earlier turn since which its node has always shown an earlier one, and [attempts find out
which](../deadlines-in-a-search.md). If it could then have overtaken the timer that hid it, that is a gap. A crash offers each tear that the seed
could draw: at every byte of an append, and at every sector of another write. So a search of a crash after an append of 100 bytes takes about 100
attempts more.

One limit is left, and the manual states it. A timer that is hidden in every attempt, and cancelled while it is hidden, leaves no trace outside its
runtime. No generated scenario has shown a miss from that.

## Test

`deadlines::a_timer_that_a_runtime_hid_counts_from_the_turn_that_set_it`, the case `hidden race` of `gaps.rs`, and
`parts::a_crash_tears_an_append_at_every_byte`, in `crates/seedbed/tests/exhaustive`.
