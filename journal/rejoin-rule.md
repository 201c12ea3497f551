# A coordinator catches up before it votes

## The problem

Raft assumes that a disk never forgets. Operators empty disks and restore backups all the time, and the process cannot tell.
Before building anything we tried it on three replicas. A and B confirm some writes while C lags; both stop; B comes back
empty or old, and meets C.

| System | Confirmed writes lost |
| --- | --- |
| etcd 3.4.23 | 20 of 20, silently |
| openraft 0.10.2 | 100 of 100, and second verdicts were accepted for them |

A forgotten *vote* is as bad. A leader is cut off, B and C move on, B forgets and meets the old leader: it confirmed 100
second verdicts. That still happened when B refused to vote until its log had caught up.

## The rule

Every start, with any disk: ask **every** peer for its vote and last entry; store the highest vote; copy up to the highest
last entry; only then start Raft. Leaders sync an entry before they send it. `ledger/rejoin/gate.rs` is that rule, without I/O.

The price is that a restart tolerates no dead peer. We looked hard for something cheaper, in an exhaustive model of three
voters (up to 330 million states; two-entry logs, no snapshots), and every cheaper rule failed:

| Shortcut | Result |
| --- | --- |
| Survey a majority | Unsafe, on five voters too |
| If a leader exists, let its appends catch us up | Deadlocks: that leader may need our vote to stay one |
| Never abandon a copy to survey again | Deadlocks when the source loses its disk |
| Skip the vote; skip the floor; clear the log first; sync in the background | Each unsafe |

A "clean shutdown" marker would not help, since a backup contains it too.

## The model in the repository

That first model was a separate program and had no snapshots, so it could drift from the product. The one in
`ledger/rejoin/model` drives the product's own `Gate`, adds purging and snapshot installs, and takes seeded random walks of 600
steps, in which any number of restarts and bad disks may occur. Ten million walks each on three and on five voters, with 34 million
snapshot installs, found nothing. Nor did 1,000 seeded faults against real stores and sockets (`a_thousand_faults`).

How soon a walk catches each shortcut says how much such silence is worth:

| Shortcut | First failing seed, 3 voters | 5 voters |
| --- | --- | --- |
| No floor | 1 | 5 |
| Skip one peer | 1 | 3,177 |
| Copy entries before their source's vote | 5 | 0 |
| Two bad disks | 24 | 452 |
| No vote restore | 93 | none in 400,000 |
| Drop what follows a copied piece or snapshot | 24,102 | 374,010 |
| Copy from a source that fell below the floor | none in 400,000 | none in 400,000 |
| Sync in the background | none in 400,000 | none in 400,000 |

We expected the walks to catch all eight. The last two take about twenty exact steps, and are now written out as stories that
fail with the shortcut and pass without. The evidence for five voters is plainly weaker than for three.

"Drop what follows" is the trap that snapshots add. Emptying the log on an install is the obvious thing to do, but the entries
after the snapshot may be acknowledgements that a leader has counted. They go only if they conflict.

## Around the rule

- **Two empty disks stall.** The rule cannot see an old disk, but an empty one knows that it is, and says so in surveys. A second
  empty disk then waits for an operator rather than adopting what may be a lagging copy. Only `cluster init` can begin a history.
- **Fencing asks the address.** The first design let a survey announce "this is my boot; reject my others". But a survey from a
  process that has since died can arrive late, and would fence its live successor for good. Instead, a peer that meets an unknown
  boot dials that coordinator's address and believes whoever answers.
- **The client's tripwire is not a Raft log id.** After all disks are rolled back, the same node can win the same term and write
  the same index, and the ids match. A position therefore carries a random number that the proposer drew when it rejoined.
