# The ledger with millions of verdicts

## The problem

A restart of 0.3.0 took 7 s for each million of the reference node's verdicts. The gap after a leader's death grew with the open sweep, to 7 s at five
million runs. And real verdicts, which have grown to 3.1 KB with a trace of 0.6 KB, were saved at 6,600 a second. The goals are 5 s for ten million of the canaries',
2 s at any size, and 25,000 a second with the slowest 1% under 100 ms.

Every figure here is from 32 cores that other work kept at a load of 60 to 200, and is a single trial unless a range is given. So the work went by processor time.
**No trial reached 25,000 a second.** The best was 12,400, or 19,200 of the canaries', with every thread waiting its turn for a core. [An idle machine](fleet-goals-when-idle.md) came later.

```sh
cargo build --release -p seedbed-cli
bench() { cargo bench -p seedbed-fleet --bench ledger -- --workers 1000 --audit 5 "$@"; }
bench --suite benches/ledger/sample.toml --copies 2500 --rate 25000 --batch 1   # The rate, and the slowest commits
bench --suite benches/ledger/canaries.toml --copies 10000 --fault kill          # The gap and restarts, on 13 GB of disk
```

## Restarts

A start hashes every table, and then reads every row to compare their sum with the stored one.

| Option | Why, or why not |
| --- | --- |
| Seal ended sweeps, and check them in the background | A damaged disk would vote until the check reached the damage |
| Chain the batches with a marker in each tree, and hash only the files | It needs only the disk's bandwidth. But a marker at a fixed key makes each new table overlap the old ones, and verdicts, which are written in key order, would then be rewritten by compactions. Not built |
| **The same checks on all cores** | Nothing new to trust. Rows are divided at the first key of each table |

With five million of the canaries' verdicts, in 2 GB of cached files, opening took 9.4 s on one thread, for 8.8 core-seconds. It now took 2.0 and 3.5 s, for 7.8 and 6.9,
since each row had also been hashed twice. That is 1.5 core-seconds a million, so ten million should need 3.7 s on four cores and 1.9 s on eight. The profile is flat: its top is LZ4, at 8%.

A coordinator that had been down for 600,000 verdicts, and had been retired, rejoined in 8.6 s. Catching up was not worked on.

A start still grows with the history. From a cold disk it cannot beat the size over the bandwidth, which is 4 s for ten million at 1 GB/s. Nothing can that finds all damage before voting.

## Failovers

An election takes 0.9 to 1.2 s. Three things came on top, and grew with the sweep.

- **Finding the pending runs** decoded a row for each saved one. Each run now has two bits in a row of 1,024. Halfway through ten million runs, the time from leading
  to dispatching fell from 3.4 s to 0.15 and 0.17 s. Stored ranges would be smaller, but runs end in order of cost, which can leave millions of gaps.
  A sweep that is open during the upgrade has no bits, and is read as before.
- **Taking in the leases that workers hold** had no useful bound: see [ZJ1](bugs/ZJ1-a-fleet-queues-millions-of-leases.md).
- **Sorting** 65,536 runs of each open sweep takes about 16 ms, by the profile. One that has begun, and has more than that left, now starts with 8,192. This was not timed.

With 1,000 stand-ins at full speed, the gap was 1.35 s in a sweep of 140,000, and 1.30 s in one of 1.2 million canaries. A whole failover at ten million was not timed.

## The rate

Two stages are serial: the leader's decisions, and applying entries. At 25,000 a second each has 40 µs for a verdict. These are from sampled stacks, in µs for each of 100,000 verdicts with 5% audited. A few µs of
each stage's system calls lost their stacks, and count only in the totals. The first column already has the first two changes below.

| | Ten reports a message, at first | At the end | One a message from 1,000 workers, at 3,700 a second |
| --- | --- | --- | --- |
| The leader's decisions | 21 | 16 | 29 |
| Applying | 12 | 18 | 30 |
| The whole leader, with reading all back | 157 | 158 | 279 |
| A whole follower | 46 | 48 | 93 |

So the serial stages allow about 30,000 to 50,000 a second, and 25,000 need four to seven of the leader's cores. The last column includes costs for each second and each batch, which a higher rate
spreads thinner. The state's journal takes 100 MB/s at that rate, besides its tables.

| Change | What it gained by itself |
| --- | --- |
| X25519 and P-256 in place of P-384 | Handshakes had been 37% of a leader with 1,000 workers. A late leader makes them ask followers to forward, which takes handshakes that make it later. 160,000 verdicts had taken 160 s; with all changes, 140,000 and a failover took 16 s |
| A sweep's row stays decoded within a batch | Not measured alone. Each verdict had decoded and encoded the whole specification, with its known failures and tables |
| Sessions pack verdicts and free their coverage; sizes are not found by encoding; writes are tasks | About 6 µs of the leader's decisions |
| Entries of eight commands or more are compressed | The results shrink 6.3 times, so two followers need about 0.3 Gbit/s in place of 1.6. Side by side, the leader took 13.5 core-seconds against 14.0, and followers 5.2 against 5.9. It costs the applying thread 2 µs |
| The state's journal is written back as it grows | fjall takes no write while it syncs that. The median sync fell from 6.8 to 2.6 ms, and the 90th percentile from 50 to 7. It costs the applying thread about 2 µs |
| A worker's started jobs are logged by position | Decoding commands took 6 µs with single reports, against 2 with ten. It came after the table, and took applying from 30 to 26 µs. The decisions took 35 in that trial, at a higher load, of which ticks were 7 |

## What failed, and what was left

**Putting X25519 first** made handshakes a round trip longer. A server of rustls ranks the offered groups itself, and asked again for P-384. The test of coordinators that are 650 ms apart
caught it. Clients now offer X25519 alone.

**Counting compressed entries at their stored size** let the log keep 300 MiB of commands, which another test caught. The limits on a write, on a batch to apply and on the log now go by the full size.

**Larger batches** showed no gain. Side by side at a load of 200, 100,000 verdicts took 37 s as it is, 35 s with 4,096 events for each of the leader's steps, and 38 s if it also had 24 MiB unsaved, and writes and
applied batches of 2 MiB. Such a trial is bound by its share of the cores, so they may yet help on an idle machine.

**The benchmark's own stand-ins** first made those look five times worse. They had no window, fell silent while they made thousands of reports again, and lost each new session: about 40 of 1,000 were connected,
and the leader was not behind. They now have a real worker's smallest window. Earlier rates with `--rate` may have suffered from this.

**Skipping the look-up before a new verdict's row** would save perhaps 2 µs. If such a row ever did exist, every disk's sum would be wrong at once, so it stays.

**Writing a worker's started jobs at most once a tick** would remove most of the last column's extra cost of applying. More lost attempts would go unlisted, so it was not done.
