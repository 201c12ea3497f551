# BP1. At an event, `read_file` and `files` showed the rest of the turn

Status: fixed

**Found by** a tester of the simulator's core, a model.

**How it showed.** A node emitted "saved" and only then wrote the file, and a check at the event passed. A correct node that wrote, emitted and then archived the file failed.

**Cause.** Both read the tree that the node's code had changed up to the end of its turn.

**Fix.** They read the disk as it was after the operations that the world has applied, as a kill would leave it. In the middle of a turn that goes on to write, each call copies the disk's tree.

**Test.** `rest_of_turn::files_are_read_as_they_were_at_the_event` in the canaries, which failed without the fix.
The tester's case is right now.
