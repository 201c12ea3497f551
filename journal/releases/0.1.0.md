# Every change of 0.1.0, as of commit 62799eb

Traces, artifacts, kept regressions and coordinator data from earlier commits open unchanged, and their builds still run.

## Upgrading

- **Upgrade all coordinators together.** Stop them all, replace the binary, and start them on the same directories. Their protocol
  is now version 2. Workers and clients can be upgraded at any time.
- **A kept regression that nothing tries now fails `cargo test`.** That happens when its test target, scenario or parameter is gone.
  Move or delete the file, as the message says. If its scenario is behind a feature, give the target `required-features`.
- Give workers distinct host names, so that a long run's audit can start beside it.
- In the `larkspur` example, `Cipher::open` is now `cipher::open`, and `Record::bytes` is an `ArrayVec`. It compiles only for x86-64.
- The ledger benchmark takes `--suite` in place of `--runs`.

## Fixed

- Coordinators could lose a verdict when several disks were bad at once, although another still held it.
- A leader whose disk hung was not always replaced, and one that stalled for 0.6 s always was. It now survives about 0.8 s.
- `cluster status` could call a coordinator the leader before it served, and a follower's line did not show that it lagged.
- A 500-node run of six virtual minutes exceeded the default memory limit. A pass of fifteen now fits.
- A shrunk schedule could hold a fault at a time when the scenario forbade it.
- Log hashes could depend on the release of glibc, on whether the processor has FMA, and on `sched_getcpu`. A run that used
  one of those, or a heap or stack address, may have another hash in a new build.

## Added

- `--features`, `--all-features` and `--no-default-features` wherever a build is named, and the same in suites.
- `seedbed init` links a project's tests without PIE, so that they repeat where the kernel keeps address randomisation on.
- `seedbed init` gives dependencies only line tables in tests, unless the manifest sets `debug`. Rebuilds link less.
- `seedbed debug` says whether the replay reproduced.
- Coordinators warn of a slow disk, a stalled process and a slow quorum.
- `tools/processors` compares runs between two kinds of processor, real or emulated.
- `Sim::prefetch_for_events`, `Observer::emit_with`, `Event::encrypting_key` and `RecordTags::as_bytes`.
- A new sweep that finds no free slot stops long runs of older sweeps. That uses none of their tries.

## Faster

Runs, tokio nodes, shrinking, `log`, `view`, reports and the ledger. [Performance](../../docs/performance.md) has the figures.
