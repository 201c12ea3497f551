# Seeing behind the first failure

## Problem

A run ended at its first failure. With eight defects on, a sweep of 300 runs showed two or three. On `discv5` 0.12.0 every run of 50 nodes
fails, the median one after 181 of about 46,000 datagrams, so no run reached the calm tail and a rare regression had nowhere to show itself.

All figures below are from small samples, each taken once on a machine with twice as much work as cores. They are processor times.

## Options

| Option | What it does |
| --- | --- |
| Stop at the first failure | What 62799eb did |
| One failure, chosen by the seed | The run goes on, and reports one of its distinct failures |
| The first, and up to three later ones | The run goes on. The seed chooses the later ones, and favours the rare. Those that cannot be shrunk free of an earlier one are filed under it |
| Every distinct failure | Not built. A run with eight defects has 11 to 15 signatures, and one of `discv5` about ten, and each needs a shrink |

These are the same 16 runs of the reference node, at 50 nodes, with one random choice of eight defects. They held 16 signatures in all.

| Option | Failures reported | Groups | Running | Replaying and shrinking |
| --- | --- | --- | --- | --- |
| Stop at the first, counted from the third row's runs | 16 | 4 | Not timed | Not timed |
| One, chosen by the seed | 16 | 10 | 38 s | 37 s |
| The first and three later ones | 44 | 12 | 45 s | 360 s |

We had expected one failure for each run to find far fewer groups. It found nearly as many for a fifth of the time, since
its choice is uniform and so falls mostly on early failures, which are cheap to shrink. It does not file damage under its cause, so some of
its ten groups may be damage. We still chose the third option, for three reasons.

- A failure that happens in one run of a night is reported with a chance of one in 13 under the second option. Under the third, its chance is about three in 12, and more
  because it is rare in its own run.
- With only two failures in a run, the second option drops one of them half of the time. A known failure then turns a run green that had a new one.
- A verdict's first failure, its log hash and `fails =` stay what they were.

Of the 51 later failures that the third option shrank, 22 were filed under an earlier one, all of them at five nodes or fewer. Several signatures were
filed in one run and stood alone in another, so filing also discards some real failures. Other runs have to make up for that.

On `discv5`, 20 runs with 317 s of running gave seven groups, among them one for the check of each of the six known defects. Their first failures
alone were in three. All 80 failures shrank to at most 5 nodes and 12 decisions, in 909 s. Signatures were coarser then, and a candidate had to keep only the check and the cause.

## How it goes on

The first attempt stops at its first failure as it always did, and only then is the run executed again to go on. A pass therefore pays nothing, and the alarm that
forbids a pass is raised before anything can go wrong in the continuation. Each chosen failure then gets an attempt that stops at it, which gives it a log and a schedule of its own.

A default run has about 420,000 log entries with the reference node, and 250,000 with `discv5`, where they take 15 s. A bound of 500,000 entries covers
both, and stays well within the limit on processor time.

The rule "file it under an earlier failure that shrinking cannot remove" would hide everything behind a failure that every schedule has. So
one more attempt, with no decisions, asks whether the earlier failure is unavoidable.

The model of scenarios disagreed on 9 of 1,000 seeds at first. A window that had failed still kept the run going until its end. That gives later failures more
room, so it became the rule.

## The cost of shrinking

This is not solved: with eight defects, replaying and shrinking still take 89% of the time.

- **The fixed cost of an attempt** is about 3 ms with the reference node and 10 ms with `discv5`. We had expected the search for symbols to show in a profile, but it
  did not. The cost is spread over the nodes' own cryptography, page faults, and the `cpuid` that each boot's libraries execute.
- **Repeated candidates** are now answered from memory, which cannot change a result. The gain was not measured by itself.
- **A budget weighed by allocations** lost. Allocations do follow time: the reference node makes 2 for each event of 4.5 µs, and `discv5` 22 to 30 for each of 55 µs. But a
  late failure of `discv5` then ran out of budget before it had left its 50 nodes, and every further replay of it took over 10 s. On one such seed,
  the weighed budget took 194 s and left a failure at 50 nodes and 8,458 decisions. The plain one took 154 s and filed that failure under an earlier one. On a second seed the weighed budget stalled at 25 nodes after 227 s, and
  the plain one had not finished when we stopped it after seven minutes. So weighing can bound the time, but it does so by giving up the shrunk schedule.
- **Late failures are dear.** Executing the run up to each chosen failure, and replaying that, took over a third of the time on `discv5`. The first of those two executions could be saved
  if the attempt that goes on recorded a prefix of its schedule for each failure.

The designs that lost are in [`experiments/one-failure-by-seed`](../experiments/one-failure-by-seed).
