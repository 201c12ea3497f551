# A backup is the leader's snapshot, and a restore founds a new cluster

## The problem

No page said how to take a backup, and 6 of 14 copies of a running follower's directory opened as damaged. A cluster of three could
not become five without abandoning its history.

## Options

| Backup | Why not, or why |
| --- | --- |
| Stop a follower and copy its directory | The copy is sound, but a restart is a fault that the cluster must then survive, and the copy has the old identity and size |
| Export through the client's ordinary requests | They are not of one instant, and a second code path would have to cover every kind of row |
| Stream the state, as a lagging follower gets it | **Chosen.** It is one view, it is checked against the state's sum of checksums at both ends, and new kinds of row need no work |

The leader serves it after a read barrier, so it has every confirmed write. A follower would spare the leader's link, but would first
have to learn the leader's commit index.

A restore fills each new coordinator's state from the file, and applies two entries from before the first term: the new voters, and a
pause of each open sweep. The new cluster has a new authority. With the old identity, a surviving old process could have joined it with a
history that had gone on since.

The files are made in a temporary directory and renamed. Otherwise a restore that was cut short would leave some coordinators with the
backup and others as founders of an empty history, under one identity.

`Paused` is a state of the sweep, not a flag for the dispatcher. Everything that asks whether a sweep is open therefore leaves it alone,
and `wait` reports it as pending instead of waiting for ever.

## The space of deleted builds

After 56 of 58 sweeps were deleted, 977 MiB was still 977 MiB an hour later. There were two causes.

- A deleted sweep's build was kept for an hour, in case a client had just seen it. A client that finds its build gone uploads it again, so
  `delete` now frees it at once. A stored command must keep its meaning, so the old one remains under another name.
- One compaction only marks a blob file as dead, and the next deletes it. The test counted only tables, and so missed that. Compaction now
  repeats while it gains anything.

Each tree is now compacted by itself, files first. Their tree holds only pointers, so that needs almost no room. Before, deleting one
build rewrote every verdict and trace, on a disk that was probably nearly full.

We could not make a follower stay failed after its disk had filled. On a tmpfs of 1 GiB we filled one six times, with 1 to 36 MiB left
when a build of 20 MiB arrived, and it rejoined each time that room was made. With 32 MiB left, deleting those six sweeps then brought the
free space above 100 MiB. A disk with no room at all cannot apply a deletion, which may be what was seen.

## A burst that stayed in the log

The test that deletes three builds failed once in a whole run of the tests, and then 7 times in 147 when repeated side by side. The space
that was left, up to 11 MB, was in the log and not in the state. The log is purged up to the sync before last, and only when more is
written, so the end of a burst stayed for as long as the cluster was idle. It is now purged again if more than its whole allowance
is left. The unchanged test then passed 157 times of 157.
