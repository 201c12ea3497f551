# BE6. A stray file in `keyspaces/` takes a running coordinator out, and it says to free space or replace the disk

Status: fixed

**Found by** a tester of the fleet's recent fixes, a model.

**Promise.** "`seedbed cluster status`, the coordinator's log and a waiting client all give the reason" (docs/operations.md).

**How it showed.** An empty `.DS_Store` was put in `ledger/log/keyspaces/` of a follower. From then on it said `its disk failed (Not a directory
(os error 20)); free some space or replace it; retrying`. It names no file, and copies no peer. A restart does not help. The state's `keyspaces/` is the same.
It showed at every try.

**Control.** The same file one directory further down does no harm.

**Cause.** `scrub::parts` and `inspect::damaged_file` take every name in `keyspaces/` for a directory, and `listing::or_empty` forgives only `NotFound`.
The scrubber came with the fix of AA24, and a running coordinator of 0.4.0 goes on.

Class: hang of one coordinator. Another program leaves a file in the data directory.

**Fix.** Files among the trees are ignored, as fjall ignores them.

**Test.** `a_missing_lock_and_a_stray_file_are_no_damage`. The tester's case is right now.
