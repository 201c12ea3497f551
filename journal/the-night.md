# The night on 1,000 machines

## Problem

A model in virtual time said that dispatching longest first would meet the bound, and 1,000 worker processes on one machine said that
the leader could keep up. Neither has real links, real disks or a real build to ship. A thousand machines cost about 17 core-hours a
minute, so every step was rehearsed at a smaller size and scripted.

## Steps

| Size | What it showed |
| --- | --- |
| 16 workers of 8 cores, at the baseline | A 28 MB build took about 4 s from submission to dispatch; the client now pipelines its upload. The time-left estimate exploded on one straggler. That straggler was a real bug in the reference node |
| 28 workers, 36 faults | The history checker passed on 84,084 verdicts |
| 131 workers, a tenth of the night | 0.82 of the bound. One failure of the correct node |
| About 350 cores, 50,000 more runs | Two more, and one run that never ended. It had failed in half a second; the shrinker then copied a stalled schedule once for each of its decisions |
| 994 workers | See [the figures of 0.1.0](figures-of-0.1.0.md#the-night) |

Before the last step a review made build transfers tolerate a slow first packet. A receiver gave up on a source after 1.5 s of silence,
and in a large network the first packet between two machines can take seconds. The call now stays open beside the next, and the first
answer wins. We never saw it thrash, because it was fixed first.

## What we expected to be hard, and was not

- **Shipping the build.** The first verdict came 1.3 s after submission, from cold caches.
- **Failover.** With the leader and 100 workers lost, the night took the same time within noise (63.8 s against 63.9 s) and gave the same
  hashes. That is luckier than it looks: the second night had warm caches, and the first spent 4.2 s after its last verdict, waiting for
  audits and writing reports, which the second did not.
- **Short sweeps.** Without pre-emption we feared that they would queue behind 30 s storms. With 994 slots one comes free every
  millisecond or two. On eight slots it is a real problem: a 3.6 s sweep took 17 s.

## What was hard

**The rate of false alarms that matters is one in 100,000, and only the fleet can see it.** About 70,000 runs on one machine, most of them
small, had found one bug. The rehearsal found a second, and the first night showed that its fix was incomplete and that a check truncated
sequence numbers (`reference-node-policy.md`, `discovery-checks.md`). Each came shrunk to two or three nodes and was understood in minutes,
and `replay --adapt` on the stored artifact confirmed each fix. It also refuted one wrong fix, which a fresh seed would have let through.

**The storms set the floor.** A tenth of the night takes 37 s on 894 workers and the whole night 64 s on 994, because the slowest storm
takes 35 s on a busy host. More machines would gain little; a faster storm would.

## With faster runs

A tenth of the night then took 2,400 core-seconds in place of 6,000, and its longest storm 11 s. On 194 workers that was 14.9 s, of
which 0.3 s came after the last verdict, now that long runs are audited as they go. We guessed half a minute for the whole night on
994 workers. It took 23.5 s, of which 21.7 s is work ÷ cores. So the storms no longer set the floor, and more machines would help again.

**The million reruns found what the night could not.** At 12,000 verdicts and as many audits a second, the leader was replaced five
times with no fault injected. Every verdict and audit came out right, so only the coordinators' logs showed it. [ledger.md](ledger.md) goes on from there.

**We lost a figure by not fetching it.** The night with losses printed its time and digest into a file on the client, and we gave the
machines back without copying that file. Its summary had been read: 40,000 passes, and the same 8,277,016,366 datagrams as the clean
night. The time in the docs is that of the next night, under the history checker with the same losses, and the digests were compared on
194 workers, where both nights matched the clean one on 994. Fetch every machine's output before anything else.
