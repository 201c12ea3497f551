# A full follower takes all or nothing

## The problem

A majority carries on while a smaller disk fills. That disk then stayed full for good ([BE4](bugs/BE4-full-follower.md)): it spent its spare room on the
first entries that it lacked, and the deletions lay behind the rest.

## The options

Only the last was built.

| Option | Outcome |
| --- | --- |
| Refuse sweeps for a minority's sake | Breaks the promise to carry on while one is out of space |
| Drop the old state to make room for a snapshot | Empties a disk with no operator. With one more bad disk, that stalls the cluster or loses verdicts |
| Let a low follower refuse entries by itself | If a majority is low, a deletion would wait for ever behind the last verdict that the leader took |
| Let it take any backlog that fits | Each backlog is small while it keeps pace, so it would spend the spare room in steps |
| The leader tells it to stand aside, and it then copies only what is worth the room | Chosen |

## The design

Only the leader knows whether a majority has room without a follower. If so, and that follower has none for verdicts, it is told to stand aside in place of
being sent a file or a verdict. It then rejoins, as it does after a failed write, so both end in one place.

Before it copies, a rejoining coordinator asks its source for the sizes of the entries and of the state. It takes either if that leaves its reserves. It spends
the spare room only on a copy that fits whole, and only if the ledger has shrunk or has no leader. Otherwise it waits. It answers surveys meanwhile, so the others
can restart, and it is not retired.

It may ask for the state although the source still has the entries. To the rejoin rule that is a source which has just purged its log.

Two duties changed places. The state is now compacted while rejoining too, since a coordinator may stand aside just after it has applied a deletion. The spare
room is held only once it has rejoined, since the copy may need it.

## What was seen

In the tester's case, with 700 MiB, the disk still failed twice before it waited: a flush writes 16 MiB, and the room for verdicts is 2 MiB there. It followed
again with 247 MiB. The parts were not tried one by one.
