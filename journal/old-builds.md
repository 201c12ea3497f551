# What an old build may still do

## The problem

A runner could do everything with a build of any release. That took special cases wherever a build says less than today's: how far a run got, where its later failures lie, whether nodes have places,
what version 1 refuses, and how 0.1.0 spelled a plan. Every change to the protocol had to carry them.

## Options

| Option | Result |
| --- | --- |
| Name the release that replays an old file, and delete the old protocols | It deletes most, since version 1's messages alone take 227 lines. But a stored artifact must replay with the build beside it |
| Refuse new runs on every earlier build | 0.5.0's messages are some of today's, so this deletes nothing more. It would end the sweeps that are open at this upgrade, and `compare` needs last night's build |
| **A build of 0.4.0 or earlier executes only its own files** | Chosen |

One check, `Runner::check_is_recent`, stands before new runs and before another build's failure. A worker's tries then end with its message, so an open sweep closes as inconclusive. Answering with an
inconclusive verdict at once would be quicker, but an audit might have compared that with a saved pass.

A night of 0.4.0 or earlier is now one doubt in `compare`, in place of two rules that worked out what its report left unsaid.

## What went, and what stayed

It deleted 187 lines and added 71, tests apart. The review's guess of 1,000 included the old ids and sites, which went separately, and these, which stay:

- **The protocols.** `replay` of a diverged or inconclusive file executes its run anew, and may shrink. So even version 1 keeps all its requests.
- **0.4.0's hash of a scenario's source.** Without it, every regression that 0.4.0 kept would be stale.
- **Polishing the failures that 0.4.0 only counted.** Its sweeps are still in ledgers, and `wait` must not call them green unseen.

The 567 runs of [the executor's comparison](one-executor.md#what-it-cost) were made after this change too.

## Tried with real builds

Release 0.4.0 was compiled again, and wrote 18 files of every verdict, some with a list of known failures. `replay`, `replay --shrunk`, `log` and `view` exit with today's command as they do with its own. Builds of 0.1.0 and 0.3.0 were
tried only as their recorded frames.

A sweep of 3,000 runs that 0.5.0 had begun passed after the upgrade. One of 0.4.0 closes slowly, since each run still uses three tries: 714 of 3,000 in 70 s on four slots, under a load of 130. It was not followed to its end, and `seedbed cancel` is quicker.
