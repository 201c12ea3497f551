# A file does not decide who the members are

## The problem

The size of a quorum, and the set of peers that the rejoin rule surveys, came from the local configuration file. It was compared
only with the local disk, and a blank disk has nothing to compare. With coordinator 1 lagging and 3 down, a blank 2 whose file
omitted 3 surveyed only 1. The two elected a leader, and a saved sweep was gone, five times of five.

## Options

| Where the members could be recorded | Why not, or why |
| --- | --- |
| In the certificates | A file could then be checked by itself. But the authority's key is discarded, so existing clusters could never get such certificates and would need a second mechanism. A cluster could never grow either |
| A checksum in the file | An old or foreign file has a valid one |
| In the history, and compared on every connection | **Chosen.** Raft's first entry has always listed the voters, so existing clusters are protected as soon as they run the new binary |

The argument is short. A disk with any history is opened only under a file that counts as many voters as that history. Two
processes talk only if their files agree. A blank disk passes the gate only by copying a history from a peer. So every voter
counts the true members. The cost is one more round trip for each connection.

## Other members of the kind

- **The founding directory** held only the cluster's id, and took the size from the file. An old copy of it, with a file that listed one
  coordinator, founded an empty cluster under the same id and certificates. It now holds the size. One that was written without a size
  is accepted only when there are peers to check the file. That leaves one gap: three such directories of a cluster of five,
  with their three files and the client's all cut to three, found an empty cluster.
- **A partly copied disk** had no identity until it had caught up, so another cluster could have taken its entries. It now records whose
  history it is copying.
- **`cluster.id`** could be edited to match another cluster's data. It is now compared with the name in the authority's certificate.
- **An old address.** Fencing asks the address in the local file. Say coordinator 2 is paused and replaced at a new address, and 3
  restarts with an old file. Then 3 trusts the paused process and 1 trusts its replacement, and a partition gives each pair a
  majority. We found this by reasoning, and did not reproduce the split. A survey now returns the processes that its sender trusts,
  and a coordinator that trusts others does not rejoin. The exhaustive model of the gate does not cover this check.

Swapping two data directories within a cluster needed no check. The rule already treats every disk as an old copy.

## Syncing `blobs/`

lsm-tree 3.1.10 does not sync `blobs/` after creating a file there. Our first thought was to delay deleting the journal. That would
not help, because a manifest that names a missing blob file makes the database unreadable whatever the journal holds. The sync must
come before the manifest.

| Option | Result |
| --- | --- |
| lsm-tree 3.1.14, which has the sync | It needs sfa 1.0.1, which we could not obtain |
| Sync from a timer or from inotify | It races with the manifest |
| Stop using blob files | The setting is stored in each existing tree, so every log and build would have to be rewritten |
| Sync in the logger, which lsm-tree calls just before each manifest | **Chosen.** It is exact for flushes, compactions and ingestion. It is also a trick, so the versions are pinned and a test watches the real `fsync` calls |

We traced a lone coordinator with `strace` while it stored five builds of more than 35 MiB each.

| | Blob files | Syncs of `blobs/` | Journals deleted | Of those, while a blob's name was unsynced |
| --- | --- | --- | --- | --- |
| Before | 31 | 2, both on creating the directory | 6 | 6 |
| After | 30 | 42 | 6 | 0 |

The names of new trees, of `blobs/` itself, of a new data directory and of the files from `cluster init` were not synced either.
