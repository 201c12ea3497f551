# What a deadline counts from

## The problem

A search solves for the times at which an order can happen, and rules the order out if there are none. So it must know what each deadline
counts from. It guessed that from one attempt, and a wrong guess ruled out the very attempts that would have corrected it. Testers found twelve
complete searches that passed a bug in this way: see [S2](bugs/S2-misjudged-deadlines.md), [M1](bugs/M1-paused-turn-and-restart.md) and
[K2](bugs/K2-hidden-timers-and-tears.md).

## The design

The plan was that the code which makes a deadline says what it counts from, and that everything else is a gap. That holds for the simulator's own
deadlines. It cannot hold for the user's. `within(deadline - sim.now())` and `within(secs(1))` are one call, and tokio shows only its earliest timer.
Taken literally, the plan would have made a gap of every wait after a wait, and of every tokio node with two timers.

So such a deadline lists every anchor that it could have, and the search finds out.

| Step | How |
| --- | --- |
| Which anchors | For a scenario or monitor, every varied event whose time it could know. For a timer, every earlier turn since which its node has always shown an earlier one. Events that keep a fixed distance count as one |
| Learning | Each attempt refutes the guesses that put the deadline elsewhere, to 1 ns for a `Node` and to 2 ms for a runtime |
| Ruling out | An order is ruled out only if it is impossible wherever the guesses put the deadline, or if they agree at all times of its prefix |
| Otherwise | One more attempt follows the prefix at times that set the guesses apart. If it refutes them all, that is a gap |

Two other ways were weighed on paper. Giving each latency a fingerprint in its nanoseconds would name the anchor in one attempt, but tokio rounds to
milliseconds. Probing every doubtful deadline as soon as it appears is simpler, but the discovery kit sets an alarm at most events, and nearly none of them matters.

## What it costs

| Search | Before | After |
| --- | --- | --- |
| Six held datagrams | 720 attempts | 720 |
| Two `discv5` nodes, no fault | 144 | 144 |
| The tutorial's race | 532 | 4,606. Several hundred set guesses apart, and most of the rest is [S1](bugs/S1-part-ends-too-soon.md) |

The tutorial's race at first became incomplete, with 94 orders that no attempt could bring about. In each, a restart ended at the very instant of a
command, which then boots the node first. That had made two generated searches incomplete before. It is now a choice that times decide: under one option the boot
is due at that instant, and under the other strictly later.

tokio remains the weak point. It wakes at multiples of 64 ms on the way to a deadline, and such a wake keeps no fixed distance from anything. A search in which one
matters says that it is not complete.

## How it was checked

The ignored test `the_same_holds_of_two_thousand_scripts` searches generated scripts, and compares each search's outcomes with those of sampled runs.
1,888 of the 2,000 searches are complete, and none of those lacks an outcome. The rest name a gap, or reach the test's limit of 1,500 attempts.

An earlier run had three complete searches that lacked one, and the test was changed for them, not the search. In two, a tokio timer tied with another
event within the 2 ms that the search cannot tell apart, so the test's timers now keep off that grid. In the third, an event could move to after the searched part, which the test now leaves longer.

After [TG1](bugs/TG1-search-stops-at-its-horizon.md) and the rest of K2, tokio's timers are on the grid again, and a ninth of the scripts have a part of 1 ms. 1,852 of the 2,000 searches
are now complete, and none of those lacks an outcome. Of the other 148, 65 reach the test's limit, 59 cannot bring about some order, 49 hang on a runtime's rounding and 45 on two timers of one node; many have several gaps. The scripts differ from those of the 1,888. Since [SL4](bugs/SL4-alarm-of-a-finished-wait.md) 1,853 are complete, with other times or without, and 365 of those have tokio nodes.

The first such run had nine complete searches that lacked an outcome. In each of the six that were read, a node sent two datagrams at once after the part, on a link that may reorder. A search keeps those in order, and the sampler
let their ids decide. The test now has links keep order after the part, the manual says that a search does, and all nine agree.

With no horizon, as before S1's fix, 8 of the first 200 scripts lack an outcome. With one anchor for each deadline, which undoes part of S2's fix, 1 of the first 1,000 does, and none of the 40 that CI runs.

The comparison was made again for release 0.3.0, after the fix of [SL5](bugs/SL5-two-seeds-of-the-model.md). The last two rows are of variants that are not among the 2,000.

| Scripts | Search | Complete | Of those, with tokio | Lack an outcome |
| --- | --- | --- | --- | --- |
| All 2,000 | As it is | 1,853 | 365 | 0 |
| All 2,000 | Also with the fixes of UA4 and [UA8](bugs/UA8-fault-at-a-deadline.md) | 1,853 | 365 | 0 |
| The first 300 | With no horizon, which undoes S1's fix | 281 | 57 | 11, none among the 40 that CI runs |
| All 2,000 | With one anchor for each deadline, which undoes part of S2's | 1,885 | 383 | 2: scripts 464 and 1,867 |
| 500 that cut links | With the fix of [UA4](bugs/UA4-partition-ends-a-search.md), which the 2,000 missed for want of a partition | 467 | 90 | 0 |
| 640 with 16 other actions, in a trial that was not kept | The same | 589 | 108 | 0 |

Those actions included kills, wipes, moves, swaps, `command_within`, `after_each`, and other ways to release or discard what a gate holds.
