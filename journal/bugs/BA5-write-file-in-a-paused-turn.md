# BA5. After `write_file` on a node that is paused at an event, a crash changes a file that was synced

Status: fixed

**Found by** a tester of the simulator's core, a model.

**Promise.** disk.md: "A change is visible at once, and durable when a sync that covers it has finished". limits.md: "a disk never damages what was synced".
order.md: the effects of an unfinished turn "have not happened yet, even if only a timer or a write is left", and after `pause` the rest "happens when it resumes".

**How it showed.** `write-file-in-a-paused-turn.sh`. A node is paused at an event, just before it writes a file. The scenario replaces that file, and resumes it. The node writes the file and syncs it.
The file then reads as the scenario's, so the node's later write is lost. After a loss of power it reads as the node's, although nothing was unsynced. Every seed does this.

**Control.** If the node is paused between two turns, 100 of 100 pass.

**Cause.** The writes of the rest of a turn are applied to the visible tree when the node's code runs, and reach the world's log only at the resumption. `World::write_file` in `seedbed-sim/src/world/disks.rs` flushes only that log,
and then calls `install_file`, which needs that no operation is unsynced. So the two trees get the two writes in opposite orders. By reading, `set_up` with a file has this too.

Class: wrong failure, or wrong pass. Trigger: rare. A scripted pause at an event, and `write_file` of a file that the rest of that turn changes.

**Fix.** The disk takes the rest of the turn back, installs the file, and applies that rest again. A directory that both make is one directory. Before, a file of the scenario's in such a directory was not durable either.

**Test.** `the_rest_of_a_paused_turn_comes_after_a_file_of_the_scenario`, seen to fail.
