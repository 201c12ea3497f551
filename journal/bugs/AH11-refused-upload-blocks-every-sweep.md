# AH11. A refused sweep's upload stays, cannot be deleted, and keeps every other sweep out

Status: fixed

**Found by** a tester of the operator's tools.

**How it showed.** A build that did not fit left 9 MiB free. A small sweep was still refused 75 s later.

**Cause.** Files that nothing holds were kept for an hour, whatever the room.

**Fix.** While new sweeps are refused, such files expire after 15 s. Checking a build's size beforehand was not chosen: what it
takes on each disk is not known, and two uploads can each fit alone.

**Test.** `an_upload_that_no_sweep_came_to_hold_soon_leaves_a_low_disk`, which failed before.
