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

A search of one order takes up to 32 attempts more, and a large one about 2,000 for each number of faults. Halving adds up to 256.

The tutorial's search was thought to be near a limit of 90 s. It is not: that default applies to each attempt, and only a `--wall-limit` that is given limits a whole search. The manual now says so.

## What is left

Times are sampled, and of over 1,024 orders with one number of faults only that many are tried again. Trying all would add about 16,000 attempts to the tutorial's 8,877, by arithmetic, and would still be a sample of times.
