# The ledger: Raft inside the coordinator

## The problem

Each run must end with exactly one verdict, whatever crashes. Outcomes are not always repeatable (a timeout, a memory kill, the
very nondeterminism that seedbed hunts), so two sides of a partition cannot each confirm and merge later: one would have to
retract an answer. Something must decide which verdict came first, 25,000 times a second.

## Options

Prototypes with three replicas on one machine's eight cores and one disk, saving 1 KiB values if absent:

| Option | Verdicts a second | Why not |
| --- | --- | --- |
| PostgreSQL 15, one synchronous standby of two | 67,000 to 111,000 | No elections of its own; the usual add-on waits 20 s and needs a consensus store |
| etcd 3.4 | 33,000 to 44,000 in batches; under 9,300 singly | A second service, a 2 GiB default limit, and it lost writes to one emptied disk |
| openraft on redb | 13,000 to 18,000 | Too slow, with a 99th percentile near a second |
| **openraft on fjall** | 25,000 to 40,000 | It lost writes to an emptied disk too, but we can guard its vote: see [rejoin-rule.md](rejoin-rule.md) |

Speed did not decide it. Being able to fix the lost-disk case did, and so did needing no other program.

## Decisions

**Everything goes through the log,** builds included, in 256 KiB chunks. A separate blob store would need its own quorum, repair
and rejoin rule. The fear was that a build would starve heartbeats. At most 8 MiB is proposed and unapplied at once, and a 50 MB
incompressible build took 0.6 to 0.8 s with no election, on a machine with a load average of 30 to 60.

**Verdicts are stored in the order saved,** with a small index from run to place. That gives `wait` a cursor that survives
failovers, and the store sees the bulk of its data in key order, which in the prototype was 1.6 times as fast as scattered keys.

**The state is its own snapshot.** "Taking" one is a sync, and sending one streams a view into a fresh database, which a single
write then makes current. The log is purged by bytes, since entries range from 100 bytes to megabytes.

**Retention reads no wall clock.** The ledger's clock is the sum of durations that each leader measured, so a skewed machine
cannot delete a month of sweeps.

**There is one way to recover.** A full disk, a failed sync and a bad checksum all close the store and rejoin. We first meant to
repair a damaged row by fetching just that row, but the same damage can be in an index, a filter or a journal, and copying a
million verdicts takes about four seconds.

## What reading fjall's source changed

- A journal that is damaged in the middle can be cut short **without an error**. If a later journal is intact, the state has a
  hole while claiming to be up to date, and no row's checksum shows it. So the state keeps a sum of all its rows' checksums, and
  a start reads everything: about two seconds for a million verdicts.
- The reverse also happens: a batch torn by a power cut, with its end on disk but not its middle, **is** an error. We treated that
  as damage, which after one power cut could have blanked two disks and stalled the cluster. `store/journal.rs` now cuts it off.
- Removing rows frees nothing until new writes push the removals down the tree, so "delete some sweeps" would not have helped a
  full disk. The state is compacted once a quarter of it has been removed.

Thirty rounds of damaging a random file passed. A longer run hung within fifty: without its `version` file fjall tries to create a
database, trips over the old one, and reports an ordinary I/O error, which we retried for ever. It also showed that a journal's
sequence numbers have no checksum. With those fixed, round 297 aborted the process: fjall allocated 283 GB for a count in a
manifest whose checksum it stores but never compares. `store/inspect.rs` looks for such damage before fjall does.
A thousand rounds then passed (`a_thousand_damaged_files`).

## Two stalls

- **Slow disks never elected anyone.** With 250 ms added to every sync, a first election took ten terms; with 500 ms there was
  no leader after 20 s. An election needs several syncs in a row, and the next timeout kept interrupting it. Longer timeouts would
  have cost the 2 s failover, so a coordinator instead waits 4 to 8 times as long as its last vote took to store before it
  campaigns. In one try each, 250, 500 and 900 ms then elected in terms 1, 3 and 1.
- **A lone coordinator deposed itself** after two idle seconds, since "a quorum answered lately" was fed by heartbeats that it had
  nobody to send to. Every test had been too quick to notice.

## Elections that nobody caused

On 1,000 machines, a million audited runs at about 12,000 verdicts a second finished correctly, but the leader was deposed five
times in 45 s, and the logs did not say why. We guessed at the disk. **The cause on those machines is not proven**: we could
not have them again, and 990 worker processes on 8 or 90 machines never deposed a leader, at 15,000 to 18,000 audited runs a second.

So coordinators now time their log's writes, their own threads and their quorum (`stalls.rs`), and we squeezed five of them, with four
cores each, in one way at a time. These are virtual machines whose traffic passes through tunnels. One trial of 25 to 45 s each:

| Squeeze | The leader's slowest write | Longest wait for a quorum | Elections |
| --- | --- | --- | --- |
| None | Under 80 ms | Under 240 ms | 0 |
| Three cores taken by other work | 126 ms | 245 ms | 0 |
| Disks at 100 MiB/s | 250 ms | 366 ms | 0 |
| Links at 200 Mbit/s | Under 80 ms | 617 ms | 0 |
| Links at 120 Mbit/s | Under 80 ms | 2.4 s | 17, and the sweep stood still |

Only a full link did it. As in the original logs, a deposed leader often followed its successor within 50 ms, so it was not stuck.
Another wrong guess: reading audits' traces grows the leader to 530 threads and 2 GiB, but that delayed no heartbeat, and with eight
such threads a squeezed leader saved a third fewer verdicts, in one trial on another machine.

**Our own setting made a hiccup fatal.** With openraft's `quorum_loss_probe_interval`, a leader that no majority has answered for
600 ms sends nothing for 1.8 s, to free a minority that still hears it. But then no answer can come either, although the followers
would have waited 0.9 to 1.2 s. `raft/reach.rs` instead silences only the calls to that minority, and one late reply ends it.

| Elections | Before | After |
| --- | --- | --- |
| Ten pauses of an idle leader, of 450, 600, 750 and 1,100 ms | 0, 10, 10, 10 | 0, 0, 0, 10 |
| 120 Mbit/s, runs of 1 ms, 23 s a trial | 5, 5 | 0, 0 |
| The same, with leases cut to 120 ms of work, to be as few as with longer runs | 1, 0, 0 | 0, 0, 0 |
| That at 60 Mbit/s | 11 | 7 |

Fewer elections did not raise the rate, which the link still bounds. The last row is not fixed:
neither version got anywhere. Probably each election makes every worker send its unconfirmed results at
once, which fills the next leader's link. That needs the workers to be paced. Messages and batches of 256 KiB, rather than
2 MiB and 1 MiB, cut the longest wait from 921 to 332 ms in the third row, but gave 3 elections in the second and 8 in the last,
so we left them. [Pacing every socket](full-links.md) came later.

**Checking that a hung disk still deposes its leader showed that it did not always.** With the leader's file system frozen under load, it
still led 3.5 s later in 1 of 8 tries before this change, and 3 of 8 after. Only a stuck append stops heartbeats, and if every write in
flight was already waiting to be applied, there was none. A leader whose applying is stuck now proposes empty writes.
In 24 tries it was then replaced after 0.86 to 1.21 s.

**"Following" did not mean level.** In a recording on 30 machines, two coordinators that had copied a 1 GB ledger under load then applied
nothing for 38 s and 25 s, up to 7,000 entries behind, while their status said that they followed. One's disk grew as if by a second
snapshot, although the leader's log covered the gap. We have not found the cause. It costs only time, but an operator who trusts the status
moves on to the next disk, and that stalled the sweep for 19 s. `cluster status` now says when a follower is over 100 entries behind. In
that recording's 6,040 samples of followers, the median lag was 0, nine in ten were within 7, and 5% were over 100.

## Speed

`cargo bench -p seedbed-fleet --bench ledger` runs real coordinators against stand-in workers.

We expected syncs or the tree to be the limit. The profile's top entries were `malloc` and `free`: a verdict's coverage is some
thirty small strings, and every coordinator rebuilt them only to encode them again, the leader several times. The ledger now
keeps a verdict encoded, beside the three fields that it acts on, and compresses them on disk.

That saved a fifth of the processor time, halved the disk and the time to read a sweep back, and **did not raise the rate**: we had
optimised the widest part of the profile, not the narrowest part of the pipeline. Timing each stage showed the single thread that
applies entries slowing fivefold for seconds at a time, all in look-ups. The likely cause was that a large table's filter, in one
piece, does not stay in a 16 MiB cache; partitioning the filters removed those spells. Each replaced row was also being looked up
twice, and a 2 MiB batch made its first write wait for its last.

Three coordinators and 200 stand-ins on one idle machine with 32 cores and one disk; 1,000,000 verdicts of 745 bytes, each with a
trace of 298; medians and ranges of three runs:

| Version | Verdicts a second | 99th percentile | Leader's, follower's processor time | Disk | Reading back |
| --- | --- | --- | --- | --- | --- |
| First | 22,700 (20,500 to 26,900) | 730 ms | 94 s, 53 s | 1,296 MiB | 16.1 s |
| Verdicts stay encoded | 24,100 (21,300 to 24,400) | 790 ms | 78 s, 41 s | 580 MiB | 6.9 s |
| Partitioned filters, one look-up, 512 KiB batches | 45,100 (42,900 to 47,700) | 290 ms | 77 s, 31 s | 628 MiB | 7.1 s |

The last row's stand-ins also keep 40 reports unconfirmed rather than 20, so not all of that step is the ledger's. The fairer
comparison offers a fixed 25,000 a second and kills the leader halfway. Before, the cluster never worked off the backlog, and the
median wait in the next five seconds was 1.3 s. After, it was 65 ms.

## Real traces, and the slowest commits

Synthetic traces left it open whether real ones would do as well. The benchmark now has a real build execute a million runs first,
0.6% of which fail, and compares every verdict and trace on reading it back. A pass has a verdict of 524 bytes and a trace of 161;
a failure's artifact is about 6 KB.

At 25,000 a second the median commit took 30 ms and the slowest 1% over 300 ms. We blamed the disk, since fjall syncs the state's
journal under its write lock at every flush. `strace` showed no sync over 30 ms. Timing each stage instead showed the thread that
applies entries in slow spells, during which a backlog built up that took a second to work off. A profile put `malloc` alone at
15% of the leader, and at more than a quarter of that thread's time. The likely reason is that flushes free whole memtables into
the arena that it allocates from.

With mimalloc, run beside the old build on the same cores, the leader's processor time for a million verdicts fell from 48 s to
33 s, and a follower's from 20 s to 15 s. Peak memory rose by about 30 MiB. On an idle machine, in one sweep of 600,000, the median was
11 ms and the slowest 1% 128 ms. What remains is log writes and applies of up to 50 ms, and two ticks of the dispatcher, of up to 85 ms.
With the final build, three sweeps of a million on a shared machine gave medians of 4 to 6 ms, and 48 to 70 ms for the slowest 1%.

## A million real runs

`benches/night benches/million.toml` is not limited by the ledger. On 32 cores, 60% of the time went to the builds' processes, nearly
all of it the kernel forking, faulting and unmapping. 21% was idle, and 18% was coordinators, workers and the client together.
The idle time was the worst cost that is the fleet's own. After each run a slot woke the worker's loop and slept until woken in turn, and every
verdict was a message of its own. A slot now records its verdict and takes the next lease itself, and such verdicts gather for 5 ms.
In two alternating pairs of 40,000 runs on a busy machine, 5.2 s became 4.2 s, and 3.1 s became 2.3 s.

Pinning each slot to a core gained 15% in one try with `seedbed run`. We left it, since two workers on one machine would have to agree
on their cores, and a worker of one core gains nothing.
