# BE3. Without its empty file `lock` a whole ledger counts as damaged, and a cluster says that it has no data

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**Promise.** "No saved verdict is lost, doubled or changed as long as one coordinator's disk still holds it" (docs/operations.md).

**How it showed.** Three coordinators were killed, and their empty `lock` files were removed, as one does with stale locks, or as a copy may that
leaves them out. Each moved its sound data to `damaged/`. All then said `stalled: no coordinator has any data ... restore a disk, or create a
new cluster`. A lone one exits with `is damaged, and there is no other copy: No such file or directory (os error 2)`. No message names the
file. The bytes stay on the disks, but nothing tells the operator that they are sound. It showed at every try, also on 0.4.0.

**Control.** With the files left in place, all 10 verdicts are served.

**Cause.** `store/inspect.rs`, `lock`, accepts a missing file and does not make it. Opening then fails, and `From<fjall::Error>` in
`store/database/mod.rs` takes every `NotFound` for damage.

Class: loss, if the message is followed. An operator removes files that hold no data.

**Fix.** An opening makes the file if it is missing.

**Test.** `a_missing_lock_and_a_stray_file_are_no_damage`. The tester's case is right now.
