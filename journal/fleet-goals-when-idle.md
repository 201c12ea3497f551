# The fleet's goals on an idle machine

Every earlier figure came from a loaded machine, where five goals could not be shown. `benches/fleet-limits.py` ran on 32 idle virtual cores, and
[the manual](../docs/performance.md#the-fleet) has newer figures. The rate, the pull requests, the edit and the history of 1.5 million are from 34f1204c, and the rest from d75757a5.
Ten million verdicts were stored once, and a follower restarted three times, from cached files. The killed leader took 24 s to catch up under load. The edit changed one constant;
[one that moves code](build-distribution.md) sends more.

## The rate misses

Three trials saved 21,900, 19,300 and 19,600 verdicts a second, of the 27,000 offered. Their waits of 0.57 to 0.58 s are mostly the stand-ins' full windows.

[A patch](../experiments/ledger-stages) timed the two serial stages. Each has 40 µs for a verdict at 25,000 a second, and both are busy most of the time. These are single trials of 200,000 verdicts,
in two series. The machine's speed moved by more than most of the changes did.

| Series | Change | Verdicts a second | Applying, wall and processor µs | The leader's decisions, likewise |
| --- | --- | --: | --: | --: |
| 1 | None | 16,900 | 51, 39 | 42, 34 |
| 1 | At most 500 records of started jobs in a tick | 14,000 | 58, 43 | 49, 38 |
| 1 | That, and the next two | 17,500 | 49, 40 | 43, 34 |
| 2 | Memtables of 48 MiB | 20,600 | 44, 35 | 35, 30 |
| 2 | 2,048 events in a step, eight writes under way, and batches of 2 MiB | 21,100 | 43, 34 | 38, 30 |
| 2 | At most 100 of those records in a tick | 23,500 | 38, 29 | 34, 28 |

None reaches the goal, and none was kept. The last would leave a worker's record up to a second old. [The estimate](ledger-at-scale.md#the-rate) that these stages allow 30,000 to 50,000 was too high.

Applying is 38% writing to fjall, 36% carrying out commands and 16% decoding them. Making those three stages overlap is the likeliest next step. A quarter of the leader's decisions go on pursuing audits.

## Five distant coordinators

A stall of 91 s was once seen with five coordinators behind relays. One trial with round trips of 150 ms, on a busy machine, did not repeat it. It kept 99% of the slots busy, and three
deaths of the leader left gaps of 2.1, 2.2 and 3.0 s. The stall's cause is unknown.
