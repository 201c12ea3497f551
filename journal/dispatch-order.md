# Which run goes where, and when

## The problem

A night is about a minute of work for 1,000 cores, and its longest runs take a good part of that minute. A storm started
last keeps 999 machines waiting. The target is 1.15 × max(work ÷ cores, longest run) + 10 s, with nothing known of the
suite beforehand. The same dispatcher has to keep 2 ms runs busy across a network, and let a pull request past the night.

## How it was measured

The dispatcher does no I/O, so its tests drive the real one with modelled workers in virtual time, 10 ms away. A
1,000-worker night takes under a second to model. That night has 35,900 runs of 50 to 90 nodes, 4,000 of 250 to 500, and
100 storms of 20 s listed last. Cost grows as nodes^1.3 and varies by a fifth. These costs were chosen before the reference
node could be timed, and the model has no audits, failures to shrink or build to ship.

Each row replaces one rule; [`experiments/dispatch-order`](../experiments/dispatch-order) has the patches.

| | Night, first time (bound 47.1 s) | 50,000 runs of 2 ms (bound 25.0 s) | One of 11 machines stalled | 500 runs during a night, 100 workers | Long runs' share ÷ short runs' |
| --- | --- | --- | --- | --- | --- |
| **As built** | 47.6 s | 25.3 s | 10.6 s | 11.3 s | 0.75 |
| Suite order, no latency | 66.4 s | | | | |
| Largest parameters first | **69.1 s** | 25.3 s | 10.6 s | 11.3 s | 0.75 |
| No queue at workers | 48.3 s | **275 s** | 10.8 s | 7.4 s | **0.17** |
| Fixed queue, no moves or copies | 48.2 s | 25.3 s | **1,041 s** | 11.3 s | 0.74 |
| Oldest sweep first | 47.6 s | 25.3 s | 10.6 s | **1,538 s** | all |
| Equal numbers of leases | 47.6 s | 25.3 s | 10.6 s | 15.9 s | **24.6** |

## What decided it

**Unknown means first.** Sorting by `nodes` is worse than not sorting, because a storm sets no parameter and sinks to the
end. Rather than guess, the dispatcher starts what it knows nothing about, with scenarios taking turns. Short runs report
and drop back in the order. Long ones stay unknown, and so all start in the first seconds. Turns matter: without them
the largest table would take the whole first wave.

We expected history to be what made the night fast. It is worth 0.1 s here: 47.5 s warm, 47.6 s cold. It is kept because
it also tells a new leader how much memory a storm needs and how deep to queue, and it costs one sample of the ledger.

**The queue is for short runs and failovers, and small sweeps pay for it.** With no queue, a pull request gets through in
7.4 s instead of 11.3 s. We took the queue, since 2 ms runs are eleven times slower without it, and workers would idle
through an election. Shrinking it near the end, and moving leases, gained only 0.6 s on the night. The large gain in that
row is the second copy.

**Fairness is by slots.** A lease weighs its expected time, up to the 2 s that a queue holds. One long run and a queue of
short ones then weigh the same. This needs no history of what each sweep has used, so a new leader has it at once.

**Long runs make way, once.** On eight real slots, a 100-run sweep took 3.6 s alone and 17.3 s when it arrived just after
500-node runs of up to 15 s had taken every slot. Longest-first makes the start of a night the worst time to arrive. At first
we accepted that, since pre-emption throws the most expensive work away. But the worst case is also the cheapest to fix: the runs
in the way have only just begun. A sweep that has had no slot for a second now stops the youngest runs that are not halfway, up to
its share, and only once. On a large fleet a slot usually comes free sooner, and nothing is stopped. In the model, a sweep of 4.1 s
behind 20 s storms on eight slots takes 9.6 s, where it could not have started before the first storm ended.

We did not build the two alternatives. Keeping a quarter of the slots for short runs would give the newcomer only that quarter, and
running it on top of the others would break the memory budget. Runs of minutes later [showed that choice to be wrong](sharing-cores.md).

**A long run is audited as it goes.** A night of 64 s spent 4.2 s after its last verdict. Audits were already first in the queue,
so the order was not at fault: a 36 s storm and then its audit simply take longer than the night. No order can shorten a chain, so
the audit now starts once its run has taken a second. The worker needs nothing new, since it is leased as a plain run, and the
leader holds its result unconfirmed until the verdict is saved. A modelled night with 20 s storms and 5% audits takes 29.0 s
against a bound of 28.2 s; storm and audit in turn would take about 40 s.

Letting whichever copy ends first be the verdict looked simpler. But the other copy then changes jobs under the dispatcher, and an
audit that passes could close a run whose own attempt is about to fail.

**An early result parks its audit.** A worker ignores a lease on a job whose result it holds, but the leader counted that slot as
busy. Cancelling the lease once the two results were compared was not enough. After a reconnection, or beside a slow second copy, the
audit was leased again before there was a verdict. If the run's worker was then lost, the run waited for the last slot and the slot
for the run. The model missed it because its workers obeyed every lease and never reconnected. Now nobody holds an audit whose result waits.

## What the model caught

- A lease remembered the estimate from when it was granted. In a first wave that is "unknown", so a stalled machine
  held the sweep for 21 s although every other run had since shown that one second was enough. Stragglers are now judged by
  the latest estimate.
- Memory was checked only against running leases, so storms that each fitted piled up in a queue and started together.
- We guessed that benching would stop a broken worker within a few attempts. Three of them wasted 311 in the first 10 s,
  and 25 in the next 391 s. A worker is blamed only once another has finished the same run, since otherwise a commit that
  makes every run die would bench the whole fleet, and that proof takes a run's time to arrive. The waste is harmless
  because a retry avoids any worker whose last attempt failed: no run lost more than one try.

With the leader and a tenth of the workers lost after 10 s, the night takes 52.0 s and repeats 102 runs. Nine hundred
workers from the start would need 52.4 s.
