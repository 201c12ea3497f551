# A dead coordinator is retired, and only a running one may say so

No release since 0.6.0 does this, because it [cannot be made safe](replaced-processes.md#why-retirement-is-gone). Five had stopped earlier, and [rejoin from running peers](running-majority.md), whose ranks have also replaced the comparisons of trust below.

## The problem

[The rejoin rule](rejoin-rule.md) surveys every peer. On real machines we destroyed one coordinator of three and restarted another,
and nothing was saved or read until an operator replaced the dead one. Five coordinators stalled after two restarts in turn.

## The design

The leader removes the silent coordinator from Raft's voters, and a rejoining coordinator skips it while a *witness* vouches for that.
A witness has passed its gate in this incarnation, and knows that the retirement, its latest roster, is committed. The steps are in
`ledger/retirement/rule.rs` and `ledger/rejoin/gate.rs`, and neither does I/O.

The design came from a separate exhaustive model, with its own gate and no snapshots. Its searches, of 4 to 50 million states each,
found nothing for three and five voters. They also broke every simpler idea, and two of these were in our first draft.

| Shortcut | How a verdict is lost |
| --- | --- |
| Skip a silent peer | It has the only copy |
| A disk that is level with a running peer's is fresh | The peer lags, and the disk is old |
| A clean stop leaves a single-use seal on a peer's disk | Both disks are restored, and the seal works again |
| The same seal in a peer's memory, kept through a survey | A backup uses it later. Consuming it is safe, but helps no crash |
| Believe one's own disk about a retirement | The disk is from before the coordinator was taken back |
| Believe the furthest disk | So are all that answer. This is why survivors that all restart must wait |
| Vouch before the commit | The other two have gone on in a later term |
| Let a removed voter campaign, as openraft does (first draft) | It leads, and each follower acknowledges, forgets and skips it |
| Promote once a majority holds the recall | The voter that missed it still vouches |
| Let it catch up before its promotion | The same, with the only copy on the learner |
| Promote before every voter has surveyed it | It still trusts a process that was replaced while it was away |
| Believe a witness that is behind the furthest disk | A replacement skips it after its predecessor answered the roll call |
| Accept the answer of a process that skipped a peer (first draft) | That peer never fences the process's predecessor |

Each is now a story in `rejoin/model/stories.rs`, which runs the product's gate and roll call. A story must lose a verdict with its
shortcut, and must lose nothing and recover without it.

## What the first model left out

| Left out | What we did |
| --- | --- |
| Snapshots and purging | The log keeps a list of its rosters, and the state has the last one applied. The later of the two counts. A test restarts every survivor on an empty disk after the retirement has been purged |
| How a witness learns of the commit | The model now uses what the product does: its state has applied the roster, or a witness let it in. Without the second, a coordinator that had just rejoined could not vouch until it heard a leader, and of three there is none while the other restarts |
| A promoted coordinator applies its own retirement as it catches up | The gate ignores a witness's word about itself |
| The count of members | It was read from Raft's voters, so a retired cluster of three would have refused its own files. Sizes are odd, so an even count lacks one |
| The check that peers trust the same processes | A coordinator that skips a peer cannot make it, and with an old address in its file would later trust the wrong process. The leader now compares every voter's choice before a promotion. This is reasoned, and has a unit test; the model has no wrong addresses |
| Timers | They decide only when a step is tried. The model may retire anyone at any moment. A gate that has waited for a second begins again, or it would never hear that its peer has been retired since |

The product is stricter than the design in two ways. It retires a coordinator only while all the others answer, since with two dead
the restarts wait anyway. And it recalls one only when the promotion's conditions already hold, which keeps the window short in
which nobody vouches.

## The walks

The repository's model gained rosters, roll calls, and a replaced process that lives on. Each walk ends by checking that the cluster
becomes whole, and that the others can then restart in turn, on empty disks, beside a dead coordinator.

Adding the new actions diluted the old ones: 20,000 walks of 600 steps on five voters reached only 165 promotions, and 100,000 on three no
longer caught a shortcut that they used to, which is now a story. With whole elections and roll calls as single choices, rarer restarts
and 400 steps for each coordinator, 6,000 walks reach 1,351 promotions and 8,823 skips.

A million walks each on three and five voters lost no entry that had a copy, and none ended in a deadlock. They had 940,000 and 1,500,000
skips, and 440,000 and 220,000 promotions. On the way there, two walks overwrote an applied entry. Neither needed retirement.

- A rejoining coordinator had read a snapshot, the last disk that held those entries was emptied, and the snapshot was stored afterwards.
  No disk held the entries in between, and two were empty at once, which the product refuses without `accept_loss`. It is the known case
  of a backup from a lost history, so the walks now leave it out too.
- The model let a follower apply whatever was committed anywhere. A real one hears of a commit from a leader, whose ballot it then
  holds, and so refuses the older leader that overwrote the entry here. The model now requires that ballot.

Not modelled: pre-votes, two late messages or two replaced processes at once, and a process that reopens its disk without restarting.

## On real processes

Three coordinators on one busy machine started on data from 62799eb, with a sweep running. We stopped the leader with SIGSTOP, and it was
retired 22 s later. The other two were then killed in turn and started on empty disks, and a client had its answer 0.3 s and 1.1 s after each
start. The stopped one voted again within 1.4 s of waking. This is one run.

## A second use for the roll call

Followers had been seen to apply nothing for 25 to 38 s after a large copy. Only the *source* of a copy put off purging its log, and the
source is whichever peer is furthest ahead, with ties going to the highest id. If that is a follower, the leader purges meanwhile, and must then
send the whole state a second time. The time fits, since one copy of 1,250,000 verdicts took 40 s. An answer to the roll call now says
whether its sender is copying, and nobody purges until it is done. A test checks that. We have not repeated the original measurement, so this
may not be the only cause.

## The price

A retired coordinator cannot stand in for another until it is promoted. Of three, if C is cut off for a minute and A dies just as C
returns, B and C used to carry on, and now wait for A. That cannot be avoided, because a paused A would still vouch.
