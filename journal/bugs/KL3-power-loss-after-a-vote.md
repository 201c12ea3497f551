# KL3. A loss of power just after a vote on the address failed `record-monotonic`

Status: fixed

**Found by** the fix of X11, which left it as a known limit.

**How it showed.** A node behind a NAT that lost power within 5 ms of using its voted record published sequence number 1 after 2.

**Cause.** The implementation uses a record as soon as it has signed it, and the reporter only began to sync it then. The number did fall,
but storing the record is the reporter's job, so the node was blamed for seedbed's code.

**Fix.** The reporter keeps such a record in a value that is durable at once. It no longer starts a sync of the whole disk for it, which had
also made the node's own unsynced files durable.

Two fixes that a real application could use were rejected. Skipping numbers at every boot gives each restart a new record, so no run would
have a peer come back with the record that others hold. A mark that is written at the first pong with another address leaves the same gap,
since in the test all twelve pongs arrive at one instant.

**Test.** `a_record_that_the_crate_signs_outlasts_a_loss_of_power_just_after`, which failed without the fix.
