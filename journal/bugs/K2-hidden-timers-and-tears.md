# K2. A search that has tried every order passes a bug that needs a narrow window of times

Status: limit

It is fixed for runtimes, for tears, and for a plain `Node` that hides deadlines behind one timer. Every order is now tried at other times. What is left is that times are sampled, [which no search can avoid](../other-times.md#what-is-left).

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

That left two limits, which the manual stated. Both are now closed for runtimes.

**A timer that is cancelled while it is hidden.** Each turn says how long after each earlier anchor its node has shown a timer. No hidden one is shorter than the
longest such time of any attempt. If the next turn can come later than that, the search makes an attempt at the latest time. That either raises the bound or shows the
timer, and if two tries do neither it is a gap. Doing the same for a plain `Node` was tried, and took the tutorial's search to 16,441 attempts. For a `Node` that keeps its
own deadlines behind one timer, the search [tries its orders at other times](../other-times.md) instead, and searches on from any timer that this shows. The first version crept towards the latest time by 2 ns an attempt, because it bisected only down to a millisecond.

**Rounding.** A runtime's timer can be up to 2 ms from where the search has it, once a turn of its node moves. An order that is ruled out, and would be possible with that leeway,
is a gap. So are two timers of a node that could fall due within 2 ms, where it used to take 5 ms of overlap. At first this made the search of two `discv5` nodes incomplete, for
the order of two wakes at different nodes in which nothing happens, and for one that lay beyond the horizon. Neither counts now. The test's tokio node no longer keeps its timers off the grid of other deadlines.

The search of two `discv5` nodes is still complete, after 426 attempts where it took 144.

## Test

`deadlines::a_timer_that_a_runtime_hid_counts_from_the_turn_that_set_it`, `a_timer_that_is_cancelled_while_it_is_hidden_is_brought_to_light`, the cases `hidden race` and `rounding` of `gaps.rs`, and
`parts::a_crash_tears_an_append_at_every_byte`, in `crates/seedbed/tests/exhaustive`.

The tests of the last two limits fail with their fixes switched off. `other_times::a_deadline_that_a_node_keeps_to_itself_is_brought_to_light` has the plain `Node`. `other_times::each_of_over_a_thousand_orders_is_tried_at_other_times` has more orders than were once tried again.

## What is left

A latency has millions of values, and code may act on any one of them with no sign on either side. So no search that only runs the code can close this. The result says "every order tried", no longer "complete", and how many other times were tried.
`tests/open-bugs/scenarios/narrow-window.sh` shows a window of 20 µs that is missed.
