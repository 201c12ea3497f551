# Testing the fleet from a seed

## The problem

The leader and the worker were tokio tasks, locks and timers around a few pure parts. They could be tested only on real sockets, so
a failure did not replay. Two hangs around early audits got past the dispatcher's model, whose stand-in workers obeyed every lease
and never reconnected. The faults were in how the parts fit together, and nothing ran them together from a seed.

## The two state machines

**The leader reads the ledger directly, and writes it by effects.** Each event comes with a view of the local copy. The alternative
was to make every read an effect too. That would have added a waiting state for each of them, and a queue to keep a lease that
waits for its trace ahead of a later cancellation. The price is that a slow read delays the whole leader. Opening a sweep is the
largest, and we did not measure it.

Decoding and hashing a trace stay outside the machine, in each worker's session, because they need no state and can run side by side.

Three things became simpler. An early audit's result waits in a table, where a task used to poll the ledger. A sweep that has no jobs
left is read again once none of its writes is under way, where the leader used to guess from a second without change. And a
confirmation goes only to the session that carried its report.

**The worker paces its reports with a window** that grows while confirmations are prompt. A fixed window has to be small for a
thousand workers after a failover, and large for one worker of 2 ms runs. The sizes were chosen by arithmetic, not by measurement:
32 KiB from each of 30 workers takes 0.4 s at 20 Mbit/s. An early audit's result does not count against the window, nor against the
64 MiB at which a worker starts nothing. It is confirmed only after a verdict that the same worker may have to produce.

**A result is encoded apart from its message.** When the leader could not read one, it hung up, and the worker sent the same report
in every later session. Counting a report's sessions would also have punished ordinary failovers. Looking for other members of the
kind, we found that a batch's size left out its verdicts, of up to 1 MiB each, so that it could outgrow a frame with the same result.

## Why not seedbed's own scheduler

We did not try it. seedbed's nodes exchange datagrams, and the fleet's logic relies on ordered sessions that end. A session layer over
datagrams would have been most of the test, and reordering would mostly have exercised that layer. A node's disk holds whole values
and cannot be swapped for an old copy, and the checks read every process's state at once. The loop that we wrote instead is a sorted
queue and a seeded generator. What we gave up is shrinking, and the strategies. A history has about 1,600 events, and both failures that we
replayed could be explained from the last 70 that were not heartbeats or timers.

openraft needs a real runtime, so a small Raft stands in for it, over the product's own log and gate. The mutant without syncs used to
change the call to fjall, which no simulation reaches. It now changes the log's choice of durability, one call higher, with the same
effect on a real disk.

## What the histories catch

The first 10,000 histories took 32 s of processor time, with the crate at optimisation level 1. They all passed, so the mutants had to
show that they mean anything. Each hang was caught, but only by the same seed, which is too little to survive the next change to the
generator. So a quarter of the histories now have one long audited run on two or three slots, while connections are reset. The tests
also run twice as many.

| Bug put in | Histories of 20,000 that fail | Mostly because |
| --- | --- | --- |
| No sync | 3,854 | A saved entry is replaced |
| No catch-up | 1,651 | A saved entry is replaced |
| No create-if-absent | 2,805 | A run has two verdicts |
| An audit is leased while its early result waits | 13 | The sweep never ends, and a worker holds the result |
| That, and an ignored lease is not cancelled | 34 | In 21 of them the sweep never ends, and no worker holds anything |
| An ignored lease is not cancelled, alone | 0 | See below |
| A report may overtake its alarm | 2 | A run that was seen to fail is green |
| A sweep with no jobs left is not read again | 352 | The sweep never ends |

The older hang needs both changes, as in the code that had it. With parking, and with confirmations sent before leases, we found no
history in which the cancellation still matters. We kept it.

The last row surprised us. Reading a sweep again was meant for mistakes that nobody had thought of, but about one history in sixty needs it.
One cause is a verdict whose write is repeated: the answer is then `Repeat`, and its audit is not queued until the sweep has nothing else
to do. That costs only time.

## What they found

None of these lost a verdict.

| Seen in | Fault | Fix |
| --- | --- | --- |
| At least 2 of the first 70,000 | An early audit's third death was saved just after its run closed as inconclusive, so the totals showed an abandoned audit that was never due | An audit is abandoned only if its run has a verdict with a log |
| 1 of 300,000 | An inconclusive verdict's write was repeated. Its early audit stayed queued, and was leased with a trace that has no log | Such a lease is not sent |
| 1 of 300,000 | The only worker's disk filled and was mended. Each death of a run that dies anywhere then benched it for up to 64 s | The only worker gets no strike for those |

We guessed that the last was a mistake in the simulation, where lengthening a pause could reorder a session's messages. That mistake
was real and is mended, but the replay showed the bench. With all of these mended, 300,000 histories of 483 million events pass. The two
hangs, put back once more, then failed 13 and 33 histories of 20,000.

## The leader's memory under full audit

[The leader had grown to 530 threads and 2 GiB](ledger.md), at 15,000 runs a second. Each session read its audits' traces on a blocking
thread of its own, and each waiting early audit polled on another. The leader now makes those reads in turn, on one thread at a time. We
could not reach that rate again. In one sweep of 30,000 short runs under full audit, on six workers and a machine with a load of about
100, the leader's peak was 41 threads and 301 MiB before, and 30 threads and 283 MiB after. The sweep took 15.7 s and 10.9 s, which on
that machine shows only that it did not become much slower. Whether the 2 GiB is gone is not known.
