# BV5. Reading a node's files at an event now takes quadratic time, so a correct run of under a second reaches its wall limit

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**Caused by the fix** fcb8d6f0 (BP1). Its entry says that each call copies the tree, but not what that costs.

**Promise.** A correct scenario that passed still passes within the wall limit.

**How it showed.** A store writes N one-byte files, emits "saved", and then writes a log file. At the event, the scenario reads each of `sim.files(ada)`. With 3,000 files, a run took under 1 s before and takes 27 s now. The script has 8,000 files and a wall limit of 20 s, and the run is inconclusive.

**Control.** Without the write after the event, the same scenario passes in about a second.

**Cause.** `Disk::after` clones the whole `Disk`, and `rewind` clones the durable tree and replays every unsynced operation, for each call of `read_file`. The rewound disk could be kept while the node's count of operations stands.

**Fix.** The disk keeps the rewound tree until its next update, and moves it forward from one event of the turn to the next. A node with threads now [halts at the event](../halting-at-events.md), so its disk needs no rewinding.

**Test.** `rest_of_turn::reading_files_at_events_takes_linear_time` in the canaries, which reached its wall limit without the fix. The tester's case is right now.
