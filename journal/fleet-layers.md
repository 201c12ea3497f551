# The fleet's layers and words

## The problem

A review found that the fleet's files imported each other in circles, and that its code used private words. A script that
follows each `use` to the file that defines the name confirmed it at 62799eb. The largest circle had 17 files: 15 of the ledger's,
`config` and `wire/endpoint`. There were circles of five files in the coordinator, two in the dispatcher, two in the worker, eleven in
the command line and three in the fault tests. Leaving tests aside, the same script now finds none.

## What closed the circles

In each case a small type lived in the module that first needed it, above the modules that needed it later. Moving the type
down was enough, and no trait or callback was added.

| What moved | Why it closed a circle |
| --- | --- |
| Raft's entry, vote and log id types, to `ledger/raft_types` | The store imported `raft`, which is built on the store |
| A disk's survey and history, to `ledger/survey` and `ledger/history` | The store and the peers imported `rejoin`, which uses both |
| The run loop, from `ledger/replica` to `ledger/lifecycle` | The loop starts the periodic tasks, which use the replica |
| `Membership`, from `config` to `wire` | The endpoint imported `config`, which imports the ledger |
| Sessions, submissions and parties, to files of their own | The leader's state and the tasks that use it imported each other |

## The words

Older entries in this journal use the words on the left.

| Before | Now |
| --- | --- |
| life, tenure | incarnation. The two were one thing: a tenure was the random number of a life |
| lineage | history summary |
| tidy; loose | collect garbage; unreferenced |
| desk | leader state |
| summon; witness; dissenter | continue a dispute; assignee; auditor |
| patience | election backoff, or the name of the particular limit |
| stock; depot | local builds; distributor |
| origin | worker location |

Records and messages are encoded with the names of their fields, so `tenure`, `life`, `lineage`, `Tidy` and `audit` remain as
serialised names. "Benched" and "strike" stay too, because users see them in the docs, in metrics and in `cluster status`.

## Two kinds of job, not four

A flag on a job stood for a run, an audit, an early audit and a step of a dispute. One enum of four was the obvious replacement,
but a job is also the key by which leases, reports and confirmations find each other. An early audit turns into an ordinary one
when the verdict arrives, and then into a dispute, and the key must stay the same throughout. Four kinds would also have changed the
wire. So `JobKind` has two variants, a lease's `AuditStage` says what an audit must do next, and one `match` in
`coordinator/results.rs` sends each kind of result to its own method.
