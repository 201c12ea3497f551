# Small sweeps during a night of long runs

## The problem

On real machines, while runs of 70 to 240 s filled every slot, a small sweep that took under 2 s on an idle fleet took up to 271 s.
Stopping long runs to make way threw away 22% of the night. A sweep could be stuck in three ways: a queued long run took its slot
while its build downloaded, its lease was queued behind a long run, or every run of unknown cost counted as too far along to stop.

## Options

The dispatcher's model submits 100 sweeps of 20 short runs during such a night. Each has a new build, which takes 0.5 s to reach a
worker. A cell has the slowest sweep, the share of the fleet's time that was thrown away meanwhile, and the night's length over its
bound. On an idle fleet the sweep takes 1.7 s on 4 slots, and otherwise 1.0 s. [`experiments/making-way`](../experiments/making-way) has the patch.

| | 4 slots | 32 slots | 100 slots |
| --- | --- | --- | --- |
| Stop the youngest long runs | 7.0 s, 15.6%, 1.13 | 7.1 s, 24.9%, 1.16 | 108 s, 4.5%, 1.10 |
| Keep one worker in 16 free | 149 s, 19.0%, 2.03 | 51 s, 4.0%, 1.11 | 119 s, 0.6%, 1.06 |
| Suspend a long run | 1.7 s, 0, 1.05 | 1.2 s, 0, 1.05 | 2.7 s, 0, 1.05 |
| **Share its core** | 2.7 s, 0, 1.05 | 1.3 s, 0, 1.05 | 2.7 s, 0, 1.05 |

The version of slack is crude: it does not keep second copies of long runs off the free workers, which probably explains its waits.
Done well, it would still idle a sixteenth of a large fleet, and half of a fleet of two.

Suspending is up to a second faster than sharing, and needs the same memory. But it needs signals to a tree of sandboxed processes, and a
watchdog that knows a paused run from a hung one. Sharing needs only another thread, and the kernel does the rest.
We had [dismissed it](dispatch-order.md) because it would break the memory budget. It does not, if the leader checks the sum first.
Stopping remains for the case in which nothing fits.

On real processes, with two workers of two slots, a sweep of 20 runs took 2 s when idle. During a night it took 1 s while the night's
cost was unknown, 2 s once it was known, and 3 s with a new build. With everything pinned to four cores, so that runs had to share them, the four
figures were 1, 2, 3 and 4 s.

## Stragglers

A copy used to wait for twice the estimate. Copying every run as soon as a slot is idle would double the work of each small sweep. So
the leader learns how slow each worker is, and copies at once only what a faster idle worker should finish well before it. Other runs are
copied when they are a quarter and 2 s late.
