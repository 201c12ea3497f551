# Trying orders at other times

## The problem

A search tried each order at its earliest times. Two things that it does not order then passed unseen: whatever moves [long after a searched
part](bugs/TG1-search-stops-at-its-horizon.md), and a deadline that [a `Node` keeps behind its one timer](bugs/K2-hidden-timers-and-tears.md). `guided` found both.
Ordering them exactly had been tried, and took the tutorial's search from 40 s to over nine minutes for the first, and to 16,441 attempts for the second.

## Options

| Option | Result |
| --- | --- |
| Name a gap where the thing left out could reach an open check | On paper. The tutorial's last wait is such a check, so it would never be complete. So is nearly any scenario's |
| Have each attempt report how far its later events can move before two change places, and split the times along those bounds | On paper. It is exact only where the search knows what each deadline counts from, which it does not after the part, and it says nothing of a hidden deadline |
| Give the attempts that the search makes anyway random times | On paper. It is free, but the search's own reasoning relies on margins between events |
| Run `guided` beside the search | It would place faults outside the part, which the scenario has ruled out |
| Make whole orders again at other times | Chosen. It needs no model of what it looks for |

## The design

The times at which an order can happen are the solutions of its difference constraints. Longest paths give the exact range of each latency once the earlier ones are set, so a
draw never leaves the order. The first draw takes each at its latest. That exposes a hidden deadline, and any race that a slow datagram loses.

Draws alone find a window of 1 ms in a range of 50 about once in a hundred. So each attempt reports a hash of the order of its later events. Where two attempts of one order differ, the times
halfway between are tried, which are a solution too. If both ends agree, the search assumes that nothing lies between.

An attempt can show an order *within* the searched part that the search had not visited. It then searches on from there, and says that it is not complete if it cannot.
At first that held for runtimes too. But tokio wakes once more when a turn falls between two milliseconds, and 13 of the first 647 generated scripts became incomplete. The search already models a
runtime's hidden timers and rounding, so with a runtime such an attempt is only judged.

The comparisons with sampling switch all this off, since one sampler could cover up for what the other is there to find.

## What it costs

| Search | Attempts | More at other times | Processor time before and after |
| --- | --- | --- | --- |
| The tutorial's race | 8,877 | 2,660 | 88 s and 96 s, one run each on a crowded machine |
| Six held datagrams | 720 | 0, since it has one set of times | |

A search of one order takes up to 32 attempts more, and a large one two for each order. Halving adds up to 256.

The tutorial's search was thought to be near a limit of 90 s. It is not: that default applies to each attempt, and only a `--wall-limit` that is given limits a whole search. The manual now says so.

## No order is left out

At first only 1,024 orders with each number of faults were tried again, in at most 10,000 attempts, and the result did not say so. A search of 6,400 orders then passed a bug that one of 900 found.

| Option | Result |
| --- | --- |
| Enumerate a stated grid of times, in place of solving for them | On paper. It rewrites the search, loses its reduction, and a window between two points of the grid still passes |
| Try every order, and count those attempts towards the search's limit | On paper. A search of 40,000 orders that was complete would become `inconclusive`, as would any whose scenario sets a tight limit |
| Try every order, under a limit of twice that of attempts and 10,000 more | Chosen. Two draws for each order always fit. Only new orders that keep arising at other times can reach it, and that is a named gap |
| Name a gap when the 256 halvings are used up | The tutorial's race uses them up, so it would never be complete. The result counts the pairs that were left instead |

With every order, the tutorial's race makes 4,841 attempts at other times in place of 2,660.

## What is left

Times are sampled. With one order, a window of 0.5 ms in 50 passed 15 of 20 searches. A latency has millions of values, and code may act on any one of them without a sign on either side, so no search that only runs the
code can close this. The result says how many orders were tried again, how many attempts lay halfway, and how many pairs and new orders were left.
