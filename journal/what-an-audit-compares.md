# What an audit compares

## The problem

An audit compared less than its run had executed, and a match was whatever remained when no listed difference showed.

| It compared | It missed |
| --- | --- |
| Of a search that passed, the first attempt | A difference between machines in any later one ([K63](bugs/K63-missing-tests.md)) |
| Of a failure, the log up to the last failure, and then checks and causes | Everything else behind that failure, which a known list makes green ([TT6](bugs/TT6-later-failure-of-a-like-kind.md)) |
| On the run's own machine, once the others had been broken for a minute | Every difference between machines ([TN2](bugs/TN2-broken-worker-holds-audits.md)) |
| Of a long pass, a repeat with sharing on | A shared function that is not pure ([K38](bugs/K38-audits-never-unshared.md)) |

## Options

These were scored on paper against the first three rows.

| Option | Right of 3 | Notes |
| --- | --- | --- |
| One typed set of findings for each run, which alarms, searches and audits all add to | 0 | It would end the parsing of reasons, but compares only failures. Each case differs where nothing fails |
| Compare the checksums of the two files | 2 | No new field for a failure, but the auditor must shrink it again, and a failure that is only counted would never match. A search's file would still need a digest |
| Store a sample of a search's schedules | 1 | A sample, and disputes would need a new protocol |
| Store one digest of what was executed, without the shrinking, and refuse a match on the run's own machine | 3 | Chosen |

## The design

A trace has an `Executed`. For a failure that is the log and the failures of the attempt that went on. For a search it is a log with one entry for each attempt, so the checkpoints that locate a difference
between two logs also say in which attempts it lies. A plain pass has none, since its hash is all, and its file is as it was. Replays, repeats and shrinking are not in it, so it is the same if a known failure is not shrunk.
The ledger's verdicts gain nothing: an audit reads the trace, and an early audit counts only if it gave the same file.

Another release may search in another order. A revision number that someone must raise would be forgotten, so the trace names its release. Equal digests match under any release, and unequal ones under two are "cannot tell". So is a trace of an
earlier release that lacks the field. Such an audit uses its three tries and is abandoned. A run that died behind its failures is compared up to the last of them, since it is never green anyway.

**The run's own machine.** An audit still goes there when no other can take it, since a mismatch there is true. But a match stands only if the sweep has had no other machine. The first design abandoned it at once. On paper
that made a sweep exit 106 whenever a second machine joined during an audit, as at the start of any fleet, so the leader first queues it once more if another is connected. The leader knows the machines that left in its own term, and reads
the earlier ones from the listed attempts and up to 1,024 verdicts and their audits. Writing each machine to the ledger would be exact, for a new command and a write at each join.

**Sharing.** The first run of each table, which is always audited, is repeated without sharing whatever its length and its verdict. Repeating two [doubled the cost of a small sweep](bugs/YA6-audits-double-a-small-sweep.md). One run of 250 reference nodes took 28.1 s without sharing and 5.9 s with it, on a busy machine.

That made a night of 2,000 runs, which had all passed in 9 minutes, wait for one audit until we stopped it at 15. The whole storm without sharing takes ten minutes or more. So 0.4.0 repeated only the first 200,000 events or so of a long run.
That missed an impure function that was first called later, so [the whole run is repeated again](bugs/AB9-sharing-now-replaces-real.md), at that cost.

If two logs differ only with sharing off, each side is repeated, up to 16 times if it is short. When both keep their logs the node is deterministic, so `diverged` would be false, and so might be the pass. The run is `inconclusive`, and names the shared functions.

**The processor's entropy.** `run` repeated a pass that had used it, in code that workers did not share, so a sweep printed the leak and passed. That repeat is now part of every try, and also covers the attempt that goes on past a failure.

## What it costs

An audit of a search that passed, and a replay of one, take as long as the search. One of a failed search no longer shrinks. A sweep that loses all its machines but one exits 106.

## What is left

A second copy of a straggler is compared by its first log and its failures, not by the digest. A machine that left before an election, and of which that sample has no trace, is not known to the new leader.
