# NA1. The room that a sweep held back filled the disk, and JSON lines were lost

Status: fixed

**Found by** a tester of the fleet's fixes, a model.

**How it showed.** With 10 MiB free and 0.2 MiB needed, `sweep --json > FILE` wrote 29 of 60 verdicts, one broken line and a summary, and exited 1 for a red night. It came with the fix of [MG2](MG2-full-client-reports-no-failure.md), and was never released.

**Cause.** The reserve was written until the disk was full, and nothing could draw on it before the end.

**Fix.** The reserve is half of what is free, from 1 to 16 MiB. A stream that finds no room on the same disk cuts it shorter and writes on. If a line is lost all the same, no later one is printed, so a file with a hole has no summary.
Runs' files do not draw on the reserve, since the cluster has them and `fetch` gets them.

A smaller reserve alone would only have moved the size at which lines are lost. Shrinking it whenever the disk looks full would have handed it to whichever program fills the disk.

**Test.** `the_room_that_is_held_back_costs_no_line`, which was seen to fail without the fix.
