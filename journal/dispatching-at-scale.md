# Dispatching to 32,000 slots

## The problem

Twenty small sweeps at once stopped a fleet of 1,000 workers with 32 slots each ([XE2](bugs/XE2-small-sweeps-stop-the-leader.md)). Fifty sweeps of a
million runs left 79% of its slots idle. Every sample of the leader's profile was in the dispatcher's tick, though 4,400 leases a second should take a small
part of a core. On a fleet of three slots, a stream of small sweeps starved a long one ([XE4](bugs/XE4-small-sweeps-starve-another.md)).

## What multiplied

| Was | Cost | Is now |
| --- | --- | --- |
| Placing a straggler's copy | Stragglers × leases | Workers are ranked once a tick, by the stragglers that each had when last inspected |
| Choosing a sweep | A sort of all sweeps for each lease | An ordered line, which holds only the sweeps that have something to give |
| Filling a spare slot | Sweeps × the worker's leases, at every worker, each tick | Only at the workers that have reported or are inspected |
| Sorting runs by cost | 8,192 runs of *each* sweep at each tick | That many of one sweep, and more when a sweep runs out |
| Opening or closing a sweep | A look at every lease, and a whole tick | Its own leases, and one tick for all that opened together |
| Timing shortages, reserving memory | Sweeps × workers | One pass over the workers |
| Ticks | Queued whether or not the last was handled | One at a time |

## Options

**Cap the symptom.** One pending tick and eight copies a tick ended the standstill, but left a stall of 16 s, and did nothing for fifty large sweeps.

**A timer for each lease** would make a tick proportional to what has changed, and nothing else. It was not built. When a run is late depends on an estimate
that moves with every verdict, and on how fast the idle workers are, so each timer would have to be set again about once a second. That is a patrol with a heap added.

**A patrol** was chosen. A tick inspects the leases of 4,096 slots, taking the workers in turn. A smaller fleet behaves as before, and the model's figures for
[the order of work](dispatch-order.md) did not move. At 32,000 slots a straggler is noticed up to 0.8 s later, against a margin of 2 s. Free slots are still filled at every
tick and every report, and a new sweep is offered to all workers at once.

## With stand-ins

These are single trials with `benches/crowd`: 1,000 stand-ins and three coordinators on one machine of 32 cores, which other work kept at a load of 65 to 130.
They were taken before the changes of the last section. "Before" is an earlier measurement, on seven cores of a busy machine.

| | Before | After |
| --- | --- | --- |
| 100 sweeps of 500 runs during a night | None ends in 75 s | All end in 15.2 s, and 126 attempts are stopped |
| Slots busy with 50 sweeps of a million runs | 21% | 99% |
| The leader's peak with six fresh builds | Over 8 GB | 534 MiB |
| The dispatcher's part of the leader's profile, in the first row | All | 2.5% |

The longest wait for a confirmation in the first row was still 1.9 to 4.7 s. The rest of the leader's time goes on decoding, copying and storing verdicts.

With those changes, at loads of 150 to 210, the burst took 29.5 s in one trial and 33.8 s in another. Confirmations waited up to 19 s, and about 9,100 attempts were
stopped to make way. In a profiled trial the dispatcher still took under 3%, and verdicts were saved at about 5,000 a second, so the ledger is the next limit. A leader
that is behind should probably stop no attempt. Fifty large sweeps kept 94% of the slots busy.
In eight later trials, at loads of 90 to 230, they kept 89 to 99% busy, with a median of 92%. Confirmations waited over 3 s in all but the best.

Two trials of twenty large sweeps left half the slots idle. In the one that was profiled, the stand-ins kept losing their sessions, and half of the leader's time went on
TLS handshakes, whose keys and key exchange are P-384 by the libraries' defaults. [Cheaper curves](ledger-at-scale.md) came later.

## Shares by key

The line has two levels: keys, and within a key its sweeps. That alone gave a key with one sweep of long runs 35% beside a key with nine, in the model.
Each of the nine was far behind the one, and so took spare slots. Sweeps of different keys are now compared by their keys' totals, and the test demands 40 to 60%.

## What fair turns broke

The first version that kept up sent each of 100 builds to 345 workers, where it had been 161. Sweeps that open together took strict turns, so each worker got
32 different ones. The model then showed a second waste, which stand-ins cannot, since they do not slow each other: a run in a spare slot goes at half speed, so nearly
all looked late and were copied. This is a burst of 20 sweeps of 120 runs, during a night on 100 workers of 16 slots.

| | Workers for each build | Copies | The burst ends after |
| --- | --- | --- | --- |
| Strict turns | 87 | 37 | 20.0 s |
| No allowance for sharing | 30 | 2,102 | 18.3 s |
| **A worker keeps to its sweeps, and sharing is allowed for** | 24 | 39 | 18.3 s |

The last 39 were a disagreement. When one message had both a lease for a free slot and leases for spare ones, the worker started the latter first, and the former then
waited for as long as any spare slot was in use. Such a lease is now marked to start at once, and the burst needs no copy.
