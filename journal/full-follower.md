# A full follower keeps its vote, and takes all or nothing

## The problem

A majority carries on while a smaller disk fills. That disk then stayed full for good ([BE4](bugs/BE4-full-follower.md)): it spent its spare room on the
first entries that it lacked, and the deletions lay behind the rest.

## The options

| Option | Outcome |
| --- | --- |
| Refuse sweeps for a minority's sake | Not built. It breaks the promise to carry on while one is out of space |
| Drop the old state to make room for a snapshot | Not built. It empties a disk with no operator. With one more bad disk, that stalls the cluster or loses verdicts |
| Let a low follower refuse entries by itself | Not built. If a majority is low, a deletion would wait for ever behind the last verdict that the leader took |
| The leader tells it to rejoin, and it copies only what is worth the room | Built and undone. It lost its vote ([BM1](bugs/BM1-low-follower-gives-up-its-vote.md)), and what it lacked was overestimated ([BM2](bugs/BM2-missed-entries-weigh-the-whole-log.md)) |
| The leader withholds what does not fit, and the follower rejoins only once the ledger has shrunk | Chosen |

## The design

Only the leader knows whether a majority has room without a follower. If so, it sends that one heartbeats, and no file, verdict or snapshot that would not fit after its pending flushes. If the majority is
lost, it sends the whole backlog if that fits, and else nothing. The follower goes on voting, and its spare room stays whole ([BU7](bugs/BU7-failover-spends-the-spare-room.md)).

It hears in the roll call that the leader's state has become smaller than its own, or fits its room after a deletion ([BU8](bugs/BU8-full-follower-never-tries-again.md)). If every peer answers, it rejoins, which frees the spare room. Its source counts the entries that it lacks. It sends
those if they fit, or else the state although it still has the entries, or else nothing. To the rejoin rule that is a source which has just purged its log. A coordinator that waits so answers surveys, so the others
can restart, and it is not retired. Its state is now compacted while it rejoins too, since it may just have applied a deletion.

## The cost

A follower stops getting copies when its room would not hold eight times the next message, where it used to go on until a write failed. With less room than twice its source's log, a coordinator that rejoins has what it lacks read twice.

## A wrong guess

The leader first weighed every entry of a message. But it sends a follower that has just rejoined what that has already copied, so a low one never heard that those were committed. The test of BM2 found it. A
follower now says where its log ends.

Nor was it seen that other rules take a follower for one that is level. A low leader made way for it ([BU2](bugs/BU2-leader-makes-way-for-a-full-follower.md)), and a recall waits for it ([BU1](bugs/BU1-retired-beside-a-full-follower.md)).
