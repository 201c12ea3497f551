# Finding where two machines disagree

## The problem

An audit that gives another hash must show the first event that differs, from both sides. The first design did this on the
auditor alone: it executed up to six fresh pairs of attempts with a window of the log switched on, and compared each pair.
That works for a leak such as `rdrand`, which differs every time. It fails for the case that audits on *another* machine
exist for. When behaviour depends on the processor, each machine repeats its own log for ever, every pair agrees, and all
that could be said was "between events 40,960 and 45,056".

Reading the dispatcher beside it showed something worse. The auditor said nothing until that search had ended, 13 attempts
later. After twice a run's expected time it looked like a straggler, so an idle worker got a second copy of the audit. If
that copy matched, it came first, and the auditor was told to drop its job. The mismatch was then lost and the sweep green.
Slots are idle at the end of every sweep, which is where its last audits run. We saw this in the code, not in a sweep.

## Options

| Option | Why not |
| --- | --- |
| Store the auditor's window, for the user to finish with `replay` | The user must own a machine like the author's. The entries were cut at 20,000, while a run keeps at most 16 checkpoints, so a window of a 15-million-event storm has one or two million |
| Send those entries to the author, 20,000 at a time | Up to 100 round trips for a storm, each executing it again, in messages of several megabytes |
| Keep more checkpoints | Every trace pays for what almost none needs |
| Hold the auditor's report unconfirmed until the search ends | No change to the ledger, but the mismatch is lost if the leader and the auditor both are |
| **Exchange hashes of blocks** (chosen) | Three steps and four attempts, whatever the log's length. The largest message is about 250 KB for a storm |

The sizes are arithmetic; only the chosen design was built.

## The design

An audit is now one attempt, and a different hash is saved at once, marked provisional. The sweep is red from then on, and
stays open. The dissenter hashes the window in blocks of 256 entries, the author finds the first block that differs and
sends its entries, and the dissenter compares them with its own. Each attempt must give its machine's earlier hash. One that
does not has shown the machine to disagree with itself, and there the old search by pairs works.

The steps live in the leader's memory, like leases. A new leader sees a provisional mismatch in the ledger and asks the
dissenter to audit again. That also covers a straggler's second copy that arrives with another hash, which used to be
reported with no event at all. Whatever ends the search, even a match or an abandoned attempt, the mismatch stands.

The test needs two machines that differ and are each steady. It pins two workers to different cores, and its node sends the
core's number, read with the `lsl` instruction, which the seal cannot trap.

## The same hole, for runs

A run that fails, and then replays with another log, spends up to 12 more attempts locating the difference. That made it a
straggler too. A nondeterministic run's second copy may well pass, and the pass cancelled the first: a green verdict for a run
that a worker had seen fail. This too was found by reading.

Waiting for the first copy would give up what second copies are for, and auditing every overtaken run would miss a rare
difference. So a worker raises an alarm as soon as its verdict cannot be a pass, and repeats it to each new leader. While that
worker holds the job, the leader discards other copies' passes. Their failures still count, so a slow machine does not hold up a
real failure. The alarm is not durable: if its worker is lost, the attempt is listed as lost and the run starts afresh.

## An abandoned audit

An audit that died three times used to be a warning, on the ground that its run had finished. But a run that finishes on one
machine and hangs on three others has not been shown to repeat; it has nearly been shown not to. It now makes the sweep
inconclusive.
