# N2. A later failure's original schedule did not replay

Status: fixed

**Found by** a tester of the simulator's core.

**How it showed.** `replay` of a second failure with a long schedule exited 107: "the run's strategy gives the file's event log, but not its
schedule".

**Cause.** The stored digest was that of a part of the whole run's schedule. A strategy amends decisions later, such as the moment of a command, so a
run that stops at the failure records something else.

**Fix.** The run is executed again up to each later failure, and that recording is replayed and stored, exactly as for the first. Leaving unreached
moments out of the digest would have been cheaper, but nothing shows that they are the only amendments. It costs one more execution for each later
failure. Version 2 files have such digests, so for their later failures only the log's hash is checked.

**Test.** `the_digested_schedule_of_a_later_failure_is_regenerated`. Under the old command, three of its four replays exit 107. Its first form passed there too,
since `guided` moves a command only among nodes that talk. The tester's case was wrong before and is right now.
