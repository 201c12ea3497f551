# X7. After `kill`, a record that was not durable was published

Status: fixed

**Found by** a tester of the connectors.

**How it showed.** A kill during the sync of an update, and a loss of power later, failed `record-monotonic` in 14 of 20 seeds, for the
adapter and the reference node.

**Cause.** A record that could be read was taken to be durable.

**Fix.** Every boot writes and syncs its record before it publishes. A restarted node is silent for one sync more.

**Test.** `a_record_that_a_killed_boot_wrote_is_synced_before_it_is_published` and `a_process_may_be_killed_while_it_saves_its_record`. The
tester's case fails on 4d099a0; this test was not run against that code.
