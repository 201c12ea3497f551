# AN6. On a slow disk, the adapter of the `discv5` crate holds commands up, and the crate is blamed

Status: fixed

**Found by** a tester of the discovery kit, a model.

**How it showed.** Several record updates on a slow disk made a later command miss its `command_deadline`.

**Cause.** The adapter waited for each record to be synced before it took the next command.

**Fix.** It saves records beside its loop of commands. One record stands for all the updates that came during a sync.

**Test.** `updates_on_a_slow_disk_hold_up_no_other_command`.
