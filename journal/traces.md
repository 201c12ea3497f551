# What a trace is

## The problem

A verdict counts only once its trace is durably stored, and a night has 40,000 of them. The obvious trace is the event log. We
measured what that would weigh, with one run (seed 1) of the reference node's `network` scenario at each size:

| | 50 nodes | 500 nodes |
| --- | --- | --- |
| Events | 556,387 | 5,800,609 |
| The log as text, without payloads | 59 MB | 603 MB |
| The datagrams as pcapng | 74 MB | Not measured |
| The same after `zstd -3` | 56 MB | Not measured |
| Inputs, hash and checkpoints | 235 bytes | 279 bytes |

Encrypted payloads do not compress. Even at the smaller size a night would be over 2 TB, written to a quorum before anyone could
see a verdict, and almost all of it about passes that nobody opens.

## Options

| Option | Outcome |
| --- | --- |
| The whole log | Ruled out by the table |
| The log of failures only | A broken commit fails most of the night, which brings the terabytes back when the ledger is needed most |
| The seed alone | Tiny, but nothing would show that a rerun is the run that was judged |
| Inputs, hash and checkpoints, with the build stored as durably | Chosen: about 10 MB a night, and one build |

The price is that reading a log costs a rerun, and that a trace without its build is useless. So `cargo test` and `seedbed run`
copy the build beside each artifact (58 MB for the debug build of the `seedbed init` project), and a failure carries its last
events, so that its story needs no rerun. A long recorded schedule is [regenerated in the same way](artifact-size.md).

## Nothing that varies goes in

Processor time, memory and attempt counts live in the verdict, and shrinking is budgeted in simulated events. Two workers that
finish one run therefore write the same bytes, and it does not matter whose copy the ledger keeps. Coverage counts are
deterministic, but were left out too: the verdict has them already.

A trace and an artifact are one type with four endings. The ledger, `fetch` and
`replay` then have one decoder, and `Trace::supports` can check any verdict against its evidence.

## A replay on the same server proves little

Each attempt is a fork of one server, and so inherits whatever that server picked up at its start. Where a container refuses to
switch address randomisation off, every fork has the same addresses and every machine has different ones: a repeat would agree,
and the user's replay would not. A runner therefore starts a second copy of the build for every attempt that checks another.

## Finding a divergence without the logs

By the time two hashes differ, both logs are gone, and neither attempt can be repeated. Logging every attempt in case would tax
the runs that never need it. Instead the checkpoints choose a window, and a fresh pair of attempts logs only that. The fresh pair
may part earlier, so its own checkpoints are consulted before any difference is called the first. The verdict rests on the
original mismatch either way.

This cannot work when two kinds of machine disagree and each is consistent: no pair on one machine differs.
[Audits](audit-mismatches.md) therefore go back and forth between the two.

## Wrong guesses

- The first artifacts kept the last 400 events of all nodes. When shrinking stalled at 240 nodes, three of those concerned the
  failing pair, and the story was empty. Now the first execution of the shrunk schedule names the nodes, and its replay logs
  only them if more than 8 remain.
- The sample files broke within minutes of being written, through a change to a type that did not look like part of a file.
  Positional encoding gives no other warning, which is why they are checked in.
