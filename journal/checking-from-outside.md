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
