# Compacting within the room

## The problem

Deleting sweeps on a low disk stopped whole clusters (AI3, AH1), and on others it freed nothing (AI5, AH2, AH4). fjall begins a
compaction without asking for room. One that fails closes the store, and the next opening begins it again.

## Options

Only the last was built. The others were judged by reading fjall 3.1.13 and lsm-tree 3.1.14.

| Option | Why not |
| --- | --- |
| Skip our own compaction when the room is short | Then a full disk never gets its space back. fjall's merges rewrite the same files anyway |
| Tune the share of files that fjall rewrites | It is a share, rounded down: too many files in a large store, and none in a small one |
| Hold more room back | The need grows with the store, up to a fifth of all builds |
| Punch holes where dead chunks lie | Not every file system can, and the files would no longer match their checksums |
| Keep a changed copy of the engine | 1.4 MB of source to keep up |
| Turn fjall's compactions off, and run them ourselves | Chosen |

## The design

fjall stores each tree's settings, and has no call to change them. So an opening first edits them in fjall's own tree of
settings, to values with which no level seems full and no file is rewritten. fjall still flushes, and moves whole tables.

The store asks fjall's usual strategy what it would merge, claims that much room, and only then merges. If only the spare room
would make it fit, that is given up. While a merge waits with over 48 MiB of new tables, the disk counts as full, so that they stop growing.

Partly dead files of chunks are replaced through a compaction filter, as many at a time as fit. Tables with no live row are
dropped whole.

## What it costs

One thread merges the state's tables where two did, and it looks for work five times a second. A file of chunks is rewritten at a
thirty-second dead in place of a quarter, so a restored store writes up to ten times as much for each byte that it frees.
The store depends on four of fjall's names for settings, and a test on data of 0.4.0 checks them.

## Evidence

Three coordinators of 0.4.0, on 2,700 MiB each, were stopped as in AI3: 157 of 522 sweeps were deleted, and all said `its disk failed`. Started again with
this design, they served, and each had over 970 MiB free.
