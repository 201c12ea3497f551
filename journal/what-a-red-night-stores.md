# What a red night stores

## The problem

A failing run of 50 to 500 reference nodes with two defects stored 607 KB. The default limit is 8 GiB, which leaves 215 KB for each of the brief's 40,000 runs
([DP2](bugs/DP2-a-red-night-outgrows-its-limit.md)).

## What the bytes are

We took apart the files of twelve such runs: ten of 50 to 90 nodes, and two of over 300. They had 602 KB on average, with about eight failures each.

| Part | KB a run |
| --- | --: |
| The last events of each failure | 373 |
| Shrunk schedules, nearly all of failures whose shrinking had stalled | 142 |
| The lists of nodes, twice for each failure | 51 |
| Key events | 11 |
| The rest | 25 |

Each event names its fields. A run's stalled failures have schedules that begin alike, and events that overlap.

## The options

| Option | KB a run | Why, or why not |
| --- | --: | --- |
| Keep fewer events, or drop stalled schedules | | It tells less, and a schedule's size decides whether its failure is a follower. Not built |
| Let failures refer to each other's parts | | Each failure is also saved as a file of its own, and every reader would change. Not built |
| Deflate, in pure Rust | 162 | Its window of 32 KiB misses what failures share, which leaves little margin |
| **zstd, level 3** | **121** | Chosen. The fleet uses it already. The largest of the twelve has 255 |
| zstd, level 9 | 111 | Slower, for a tenth |
| xz | 104 | The leader decodes every file, and this is many times slower to unpack |
| Compress only in the ledger | | The checksum is of the file, so the ledger would unpack to check each, and a client's disk would gain nothing |

With its verdict of about 4 KB, the brief's night then stores about 5 GB. A sweep is still admitted on 256 KiB a run, which is now twice the mean and no longer under half of it.

## The price

- A user's tests now compile zstd's C sources, and share `zstd-sys` with any node that uses it.
- Two releases of zstd may pack one trace differently. Only a file's name and checksum follow those bytes. An early audit whose file differs is made again, and is no mismatch.
- The limit of 64 MiB applies to the unpacked body, which the frame declares, so a small file cannot make its reader hold more.

## What is left

The figure comes from twelve runs, and no whole red night has run since. What remains is mostly stalled schedules, whose ids do not compress. Shrinking those is DP4.
