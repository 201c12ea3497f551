# BA1. A synced move between two directories makes unsynced names in other directories durable, so a missing sync passes

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** disk.md: an `fsync` of a directory covers "The names that were made, moved or removed in that directory". A crash keeps "any subset of the rest",
"Changes to different names are independent", and "Neither time nor later writes make a change durable". A complete search tries "Every subset of the unsynced writes" (search.md).

**How it showed.** `move-syncs-other-directories.sh` has two nodes that forget a directory's sync, report success, and lose power.

- One renames the directory `/var/lib/snapshot.new` to `/var/lib/snapshot`, and never syncs `/var/lib`. It then moves an unrelated file from `/tmp` to `/home/node`, and syncs that directory.
- The other makes a directory, creates `/home/node/key` and never syncs `/home/node`, and makes a second directory. It then moves an unrelated file from the first to the second, and syncs those.

The snapshot and the key always survive. Each passes 100 of 100 seeds, and a complete search.

**Control.** If the unrelated file is renamed within one directory, both `guided` and the search find each bug.

**Cause.** `add_dependencies` in `seedbed-sim/src/disk/dependencies.rs`, from the fix of [H17](H17-impossible-disks.md), takes too much. Through `needs_moves`, a move between directories, or any rename of a directory, needs every
earlier rename of a directory on the whole disk. Through `is_above_a_move`, it needs every creation, of files too, whose inode lies between those of its first and last new ancestors.
H17 calls that lawful, as it is for one crash. But `DiskLog::take` in `disk/log.rs` uses the same closure for a sync, so no crash can lose those names any more.

Class: wrong pass. Trigger: plain use, with a loss of power.

**Fix.** The disk works out what each move between directories needs, from its own trees, in place of a range of inodes and "every move". It needs the creation of the nameless directories
above its target. A moved directory also needs the earlier moves of those directories above its target that some crash could leave inside it. No cycle is left, because the last move of one would have pinned all its other steps.
A move of a directory now reads the unsynced operations once.

**Test.** `a_synced_move_saves_no_name_in_an_unrelated_directory`, seen to fail. `no_crash_leaves_a_durable_directory_out_of_reach_or_inside_itself` guards the other side, with 3,000 histories of moves and exchanges.
