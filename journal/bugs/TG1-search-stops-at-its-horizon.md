# TG1. A search that has tried every order passes a bug that needs a narrow window of times

Status: limit

The tester's cases are fixed, and so are a long timer, a long chain and a tick. Every order is now tried at other times. What is left is that times are sampled, [which no search can avoid](../other-times.md#what-is-left).

**Found by** a tester of the fixes to searches, ids and shrinking.

**How it showed.** Four scenarios were complete and passed, after 1 to 9 attempts, while `guided` failed each. The timer was set by a
datagram in flight at the part's end, by another timer, by a late copy or by a boot.

**Cause.** S1's fix set the horizon once, from what was pending when the part ended. What those events set later did not extend it. The same
went for the datagrams that they caused, for the scenario's next lines, and for a timer that tokio hid behind a fixed one.

**Fix.** At each horizon the recorder looks for a pending event that moves and is due within 2 s, and then sets another horizon 500 ms on, or 62 ms if only datagrams move (which saves 1% of the tutorial's attempts). Deciding that at a
horizon keeps it independent of the order of independent events.

It has to stop somewhere, since a node that was restarted ticks out of phase for ever. These were weighed or tried:

| Design | Result |
| --- | --- |
| Name a gap if anything moves at the horizon | On paper, the tutorial's race is then never complete |
| Follow everything for 8 s | Tried. The tutorial's search had not ended after nine minutes, where it took 40 s. Each of its 4,606 orders had over 100 more transitions |
| Follow ten steps, and ticks only in an attempt that varied at most four events | Chosen. Counting steps for each chain keeps a heartbeat from using up what a one-shot timer needs |

After the first horizon the seed breaks ties, or periodic timers would double the search in each period. The solver now works on roots alone, since nearly
every event after a part keeps a fixed distance from one. Its gain by itself was not measured.

That left a chain of over ten steps, a tick in a larger search and a timer of over 2 s at one time only. A search now [tries its orders at other times](../other-times.md), which finds each of the three, even in a window of 1 ms.
It is a sample, and that entry says why no exact way fits the tutorial's race.

Reading the solver also showed that the end of a NAT's mapping was kept strictly after independent events at other nodes, in whichever order a prefix had
first been visited. That could rule out an order, and is mended. No scenario was seen to miss one for it.

**Cost.** The tutorial's search takes 8,877 attempts, where it took 4,606. By reasoning, most of the new ones have a restart whose boot comes just after the part.

**Test.** `parts::whatever_moves_with_the_part_is_followed_from_step_to_step` and `periodic_timers_do_not_keep_a_search_from_its_end` in
`crates/seedbed/tests/exhaustive`. The generated scripts there now also have brief parts. The first test fails with the later horizons switched off.
`other_times::what_moves_long_after_a_part_is_tried_even_in_a_narrow_window` has the three cases beyond the bounds. `other_times::each_of_over_a_thousand_orders_is_tried_at_other_times` has more orders than were once tried again.

## What is left

A latency has millions of values, and code may act on any one of them with no sign on either side. So no search that only runs the code can close this. The result says "every order tried", no longer "complete", and how many other times were tried.
`tests/open-bugs/scenarios/narrow-window.sh` shows a window of 20 µs that is missed.
