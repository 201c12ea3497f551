# EN1. A node that is paused or killed at an event has already set the TCP options of the rest of that turn

Status: fixed

**Found by** the developer of [AJ11](AJ11-rest-of-turn-reaches-tcp.md)'s fix, a model.

**Promise.** scenarios.md: "A crash drops the rest of that node's turn, and a pause keeps it".

**How it showed.** `killed-before-lingering.sh`. A node is killed just before it sets `SO_LINGER` to zero. Its peer is reset, and should see a clean end. By reading, keepalives start early too,
and a listener ignores a dial between the very ends that the rest of the turn dials, until the node resumes.

**Cause.** `Stack::configure` in `seedbed-sim/src/streams/calls.rs` changes the connection at once. The node's own later calls need the new options, so a connection would need two sets.

Class: wrong failure. Trigger: rare.

**Fix.** Keepalive and `TCP_USER_TIMEOUT` are staged, since no call of the same turn needs them. `SO_LINGER` applies at once, and a kill takes it back. The dial and the other options are [FS1](FS1-rest-of-a-turn-has-run.md).

**Test.** `tcp::turns::an_option_that_a_kill_cuts_off_was_never_set` in the canaries, which failed before the fix, and `keepalives_start_only_when_their_node_resumes`, which was not seen to fail. The case is right now.
