# Checking the fleet from outside

The ledger's own tests share its author's picture of what can go wrong. So the fault tester was written from the
documentation and `--help`, without reading the fleet's source, and it sees only what the `seedbed` command prints.

## A checker without a search

A general linearizability checker searches over orderings, and a history here has hundreds of thousands of writes that no
client makes. But a sweep is a set that only grows, of values that never change. It is enough to note when each verdict was
first seen by anyone, and to require it, unchanged, in every read that began later. That takes one pass, and one clock.

Determinism gives a second oracle for nothing. Every sweep submits the same suite, so every run must have one hash in all of
them and on the tester's own machine.

Determinism also hides faults. A verdict that is lost and run again comes back with the same outcome, hash and checksum. What
betrays it is the processor time, so verdicts are compared as whole lines. Against the mutant without catch-up, that
comparison fired 11,314 times, and the reads that happened to fall in the gap 3,075 times.

## The mutant that got through

The first checker accepted the mutant without create-if-absent. We had expected a run to be printed twice. The ledger did
hold over 300 extra verdicts in each sweep of 2,002, but the client dropped repeats and counted its own summary, so
every read was perfect. The only signs were that the sweeps never finished their audits, which the checker did not look at,
and the totals in `seedbed sweeps`, which it did not record.

It now checks both, and the client reports a repeat as an error. The lesson is that a forgiving client stands between a
black-box checker and the store. Nineteen tests with doctored histories had passed and could not have shown this, since they
doctor only what is recorded. It took a mutant of the real system.

## Making faults

| Fault | Chosen | Passed over |
| --- | --- | --- |
| Partition | A proxy for each caller and coordinator, which holds bytes and closes nothing | Firewall rules need root. Closing connections is too kind: the process learns at once |
| Full disk | `prlimit` sets a running process's file size limit to zero, with SIGXFSZ ignored | A small file system needs root |
| Power cut | ext4 in a file, shut down without flushing its journal, and mounted again | A preloaded library misses raw system calls. Copying a mounted image is not atomic |
| During a snapshot | The proxies let about 1 MB reach the receiver and hold the rest, so the fault lands inside the transfer | Polling the status races with a transfer that is over in a moment |

Only the chosen ones were built. The power cut is the one that needs root, and nothing else exposes the mutant without sync:
a killed process's writes are still in the kernel. With it, that mutant lost verdicts and a whole sweep within four seconds.

The dangerous case for a bad disk has five steps in order: a minority lags, the majority confirms, the majority dies, one of
it returns with a bad disk, and the rest stay away. Random faults would seldom line those up, so it is an episode of its own,
and the seed only shuffles episodes and fills in their details. `storm` is there for what nobody thought of.

## What it found

No violation in the real fleet, in twelve schedules with 260 episodes and 296,000 verdicts: three and five coordinators,
with and without power cuts, and one with the reference node in which half the runs failed.

Real machines then found what the local runner had not. Two coordinators were restored, one after the other, with a plain `cp -a`, and each
caught up. A power cut 15 s later emptied files on both that had only ever been in the page cache: the database syncs what it writes, and it
never rewrites those. Both said that they had lost their data, and the cluster stalled for an operator. No verdict was lost, and the history of
211 faults and 322,322 runs passed, but the manual had promised that a disk is good once it has caught up. A coordinator now syncs its whole
ledger before it opens it, and the same sequence then recovered by itself twice. No test in CI covers this, since it takes a real loss of the page cache straight after a restore.

With three coordinators on four cores of a busy machine, clients saw no new verdict for 0.97 to 1.79 s after the leader was
killed, and for 1.01 to 1.65 s after it was paused (15 times each; both medians 1.2 s).

One process for each fetch cost 16 ms of processor time, or nearly an hour for 200,000 traces. That is why `fetch` takes a
range. With it, reading back 200,000 traces took 96 s on the same four cores.

## Recordings on thirty machines

On 30 machines with five coordinators, 18 histories of commit bbb4f77 hold 4,119,733 verdicts, 14,112 of them failures, and show no
violation. Ten of them met about 55 faults in all: power cuts, three of them of the whole fleet, kills, pauses of 11 to 14 s, partitions,
hung, slow and full disks, 32 old, empty or damaged ones, a lossy network and clock jumps of 40 days. Every trace was fetched.

| Fault | The longest time without a verdict |
| --- | --- |
| Crashes, pauses and partitions | 12.4 s, during a pause of everything for 12 s |
| Four bad disks, the only copy down for 12 s, and a power cut while they copied | 37 s |
| Two more disks spoilt while the last two replacements still lagged | 19 s |
| The coordinators' links cut to 10 Mbit/s | 14 s, with one election after another |
| A coordinator left down while two others restarted | 125 s. They waited for it, and said so |

## After retirement, forwarding and backups

The fleet of 0.2.0 was checked again by someone who had written none of it, on one overloaded machine. Nine histories hold 145,303
verdicts, 6,333 of them failures, and show no violation. Five are whole schedules: the two of `.ci/faults`, and three new seeds, of which one
had power cuts and one had a run with two failures. The other four ran `fleet-faults load` beside a script, for faults that no episode plays.

| Scripted fault | What happened |
| --- | --- |
| The leader is dead for 30 s, and the others restart in turn on empty and then old disks, of three and of five | Each rejoined in 0.5 to 1.8 s. The dead one voted again 1.9 s after it started |
| The leader is paused until it is retired, and both survivors restart | Nobody led, as the manual says. The cluster was whole 2.9 s after it woke |
| Two backups under load, the second while its leader is killed, are restored onto five | They held all 6,720 and 7,560 verdicts that had been seen before them. Every trace had the original's bytes |
| Data from 0.1.0, with ended, cancelled, deleted and open sweeps (compared directly, without a history) | All 523 verdicts and traces were unchanged, and the open sweep finished with the old hashes |

**The checker raised a false alarm.** It reported every failed run as `Changed`. A verdict had gained a list of failures, each with the
local path of its artifact, and the checker left out only the first such path. It now leaves them all out. A wrapper that alters one
failure's `cause` in the output of `verdicts` is still caught.

**One schedule stopped for want of progress, and its suite was to blame.** A run in it took 22 s of processor time to shrink, on two starved
workers of which one was broken every few seconds. Shrinking starts again with each attempt, so no verdict came for 60 s. Once the faults
ended, every run got its verdict, after up to ten attempts, and the history held. A suite for fault tests needs short runs, shrinking included.

**The rejoin model's walks had become weaker than their counts suggested.** They used to catch a gate that does not restore its vote at seed 93. With
retirement among their actions they first catch it at seed 15,238, and the tests run 15,000. That step now has a story of its own. Two other
changes to the gate pass every walk and story: ignoring a peer's restart between the two rounds, and asking the witness only in the first.
We have not worked out whether either can lose a verdict.

## Searches, measurements, threads and files under faults

Commit 2dd5c76 was checked on 30 one-core machines by someone who had written none of it. Two clusters shared the machines, and so
the faults. One had five coordinators and ran `fleet-faults load`. The other had three, on three of the same machines, and ran a
script for what that checker does not look at. Each had 24 workers. Both were recorded once, and neither shows a violation.

There were 37 faults in 567 s: nine losses of power, six kills, three pauses, six partitions of which three were one-way, seven
rounds of empty or old disks, two spells of slow and lossy links, a full disk (`ENOSPC`), slow disks, a drained worker, and a leader's clock
put forward by 40 days. One coordinator was dead for 100 s. Both clusters retired it after about 20 s, the others restarted in turn
on sound, empty and old disks, and it came back with an empty one.

| Cluster | What was recorded |
| --- | --- |
| Five coordinators | 126,592 verdicts in 184 sweeps, 2,208 of them failures. Every trace was fetched, and 120 replays and 49 runs without the cluster agreed. The suite had nodes with threads and files, and exhaustive searches |
| Three coordinators | 19,197 verdicts in 236 sweeps, of which 1,643 were failures and 106 inconclusive. 32 sweeps were cancelled, some only after their last run, and 19 were deleted |

| The script's check | Evidence |
| --- | --- |
| A verdict equals that of `seedbed run` on another machine in every field but its costs, attempts and paths | 18,971 verdicts, 10,567 of them with measurements. The other 226 hang or leak on purpose |
| A search reports what it does locally | 1,133 `search` lines |
| A sweep's percentiles are those of its verdicts | 104 sweeps |
| Every failure of a run has an artifact, and both its schedules reproduce it on another machine | 2,088 failures, in 41 distinct files |
| A run that hangs is inconclusive, and a sweep exits 107 only if it has the leak, and then always | 106 hangs, and 389 whole reads |
| A backup taken under load holds every verdict that had been seen | Three backups, each restored onto one coordinator |

The clients of the larger cluster went longest without a new verdict, 11.4 s, both times that all coordinators lost power. They were off for
4 s and 3 s. The first time, the last of them took about 5 s more to get as far as asking its peers, and the others waited for it.
Next came 9.2 s for a cut of 7 s from all coordinators, and 6.8 s for a pause of all workers. No other gap reached 4.5 s. The longest
`wait` on the smaller cluster took 21.5 s, its work included.

Both checkers were shown to fail. In copies of the real history, `fleet-faults check` caught a dropped verdict, a doubled one, an altered hash
and an altered checksum. In a trial recording, the script caught an altered measurement and a verdict missing from a backup. It missed an altered
count of a search's attempts, because it left out every field called `attempts`, and was mended before the real recording.

Reading `fleet-faults` showed what it would let through. The script covered the first four, and is not kept in the repository.

- It ignores `search` and `measurement` lines, and compares two attempts of a run only by outcome, check and hash.
- It replays only the first failure of a run.
- It does not require that any audit ran.
- It takes a client that dies of a signal for one that it killed itself.
- In a history with one sweep, a wrong hash shows only if its run is in the sample.

Damaged files, two bad disks at once, revoked keys and the sandbox were not tried.

## After the fixes of 0.3.0

A tester who wrote none of the code recorded clients at a4b9cde2, on one overloaded machine and fresh seeds: three recordings on three coordinators, and one on five. They had 61
episodes, about 12,000 calls and 65,036 runs. No verdict was lost, doubled, changed or invented. The checker caught all 47 lies that were planted in a record of each size.

| Promise | Result |
| --- | --- |
| One seed gives one result, and every failure replays | Held: 223,041 verdicts as `seedbed run` gives them, and 872 distinct replays |
| Each run has one verdict, which never changes and has its trace | Held: 4,134 reads, and 95,597 traces |
| An unfinished run is `inconclusive` | Held. Three recordings said otherwise, because the recorder counted only user time and a spin now spends its time in the kernel. The fourth counted both |
| Keys, cancelling, deleting, `--stop-after`, known lists and exit statuses | Held: 2,691 keys with one id each, and 370 reads of sweeps at their limit |
| A majority serves, a minority answers nothing, and bad disks are repaired | Held: 63 episodes after which the cluster was whole, and 13 recoveries of disks |
| Retirement, backups, restores and revoked keys | Held: 8 retirements, and 151,641 verdicts from 12 backups |
| Upgrades from 0.1.0, from 0.2.0 and through both, killed under load | Held: 36,322 runs with one verdict and a trace |
| Mismatches are found and never made up | Held in the records, whose runs never differ only behind a known failure. Broken in scripts: [TT1](bugs/TT1-audit-stops-at-a-missed-wait.md), [TT2](bugs/TT2-search-drops-a-later-failure.md), [TT3](bugs/TT3-long-name-is-a-mismatch.md) and [TT6](bugs/TT6-later-failure-of-a-like-kind.md) |
| Every job gets done while a sound worker remains | Held in the records. Broken in a script: TT4 |
| Power cuts, the expiry of sweeps, the sandbox and the table of limits | No evidence |

The checker had to learn that `--stop-after` counts passes that diverge in audits. An earlier mend of it let any mismatch excuse a sweep that stopped short, and was replaced by a strict one.
